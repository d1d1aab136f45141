# With SPANCLOCK_PRECOMPILE, the compiler parses the common library headers once, and not for each
# file. That saves 30% of a sanitized build (journal/ci-in-two-lanes.md). It is off by default,
# because it hides a missing #include, and ccache can't cache such a build. CI's extra builds use it.
if(SPANCLOCK_PRECOMPILE)
  # A precompiled header fits only files with the same flags, and CMake would give programs -fPIE.
  set(CMAKE_POSITION_INDEPENDENT_CODE OFF)
  add_compile_options(-fPIC)
  set(common_headers <algorithm> <array> <chrono> <deque> <filesystem> <functional> <map> <memory>
      <optional> <random> <ranges> <set> <span> <string> <thread> <unordered_map> <variant> <vector>
      <fmt/format.h> <tl/expected.hpp>)
  file(CONFIGURE OUTPUT empty.cc CONTENT "")
  foreach(kind part test)
    add_library(headers_of_a_${kind} STATIC EXCLUDE_FROM_ALL ${PROJECT_BINARY_DIR}/empty.cc)
    target_precompile_headers(headers_of_a_${kind} PRIVATE ${common_headers})
    if(NOT fmt_VERSION_MAJOR EQUAL 9)  # as spanclock_base has it
      target_link_libraries(headers_of_a_${kind} PRIVATE fmt::fmt-header-only)
    endif()
  endforeach()
  target_precompile_headers(headers_of_a_test PRIVATE <gmock/gmock.h>)
  target_link_libraries(headers_of_a_test PRIVATE $<TARGET_NAME_IF_EXISTS:GTest::gmock>)
endif()

# spanclock_precompiled(TARGET KIND): KIND is `part` or `test`.
function(spanclock_precompiled target kind)
  if(SPANCLOCK_PRECOMPILE)
    target_precompile_headers(${target} REUSE_FROM headers_of_a_${kind})
  endif()
endfunction()
