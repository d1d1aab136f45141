set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)
# Without it, GCC inlines no function of position-independent code into its neighbours.
add_compile_options(-fno-semantic-interposition)
if(SPANCLOCK_SANITIZE)
  add_compile_options(-fsanitize=${SPANCLOCK_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${SPANCLOCK_SANITIZE})
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
endif()

# spanclock_part(NAME USES...): the static library spanclock_NAME, from this folder's sources.
function(spanclock_part name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "main\\.cc$")
  add_library(spanclock_${name} STATIC ${sources})
  target_link_libraries(spanclock_${name} PUBLIC ${ARGN})
  spanclock_precompiled(spanclock_${name} part)
endfunction()

# The tests of these parts read no clock and start no process, so a busy machine can't fail them.
set(SPANCLOCK_PURE_TESTS admin agent base cluster lanes quorum recovery scenario server sim steering
    sync time wire)
# Any other test may start a cluster in real time, so ctest keeps this many cores free for it.
set(SPANCLOCK_REALTIME_CORES 2)

# spanclock_test(NAME USES...): the GoogleTest program NAME_test, from this folder's sources.
function(spanclock_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${ARGN} spanclock_test_main)
  spanclock_precompiled(${name}_test test)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  if(name IN_LIST SPANCLOCK_PURE_TESTS)
    set_property(DIRECTORY PROPERTY LABELS pure)
    add_dependencies(pure_tests ${name}_test)
    set(schedule COST 1000)  # first, so that they are over when the others start
  else()
    set(schedule PROCESSORS ${SPANCLOCK_REALTIME_CORES})
  endif()
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                       PROPERTIES LABELS ${name} ${schedule})
  if(name IN_LIST SPANCLOCK_PURE_TESTS)
    file(CONFIGURE OUTPUT labels.cmake @ONLY CONTENT [[
set(part @name@)
set(tests ${@name@_test_TESTS})
set(costs "@PROJECT_SOURCE_DIR@/tests/costs.tsv")
include("@PROJECT_SOURCE_DIR@/cmake/label_long_tests.cmake")
]])
    set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
                 ${CMAKE_CURRENT_BINARY_DIR}/labels.cmake)
  endif()
endfunction()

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
