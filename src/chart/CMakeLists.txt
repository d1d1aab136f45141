# spanclock_embed(TARGET FUNCTION FILE): defines `std::string_view sc::FUNCTION()` as FILE's text.
function(spanclock_embed target function file)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  file(READ ${file} text)
  file(CONFIGURE OUTPUT ${function}.cc @ONLY CONTENT [[
#include <string_view>
namespace sc {
std::string_view @function@();
std::string_view @function@() { return R"embedded(@text@)embedded"; }
}  // namespace sc
]])
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${function}.cc)
endfunction()

spanclock_part(chart spanclock_base)
spanclock_embed(spanclock_chart chart_script chart.js)
