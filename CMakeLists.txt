cmake_minimum_required(VERSION 3.25)
project(spanclock VERSION 0.1.0 LANGUAGES C CXX)

option(SPANCLOCK_TESTS "Build the tests and benchmarks" ${PROJECT_IS_TOP_LEVEL})
option(SPANCLOCK_PLANTED_BUGS "Compile in the bugs that the test suite must catch" OFF)
set(SPANCLOCK_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

include(cmake/parts.cmake)
include(cmake/dependencies.cmake)

# Each folder under src/ is one part, and names the parts that it uses.
file(GLOB parts CONFIGURE_DEPENDS src/*/CMakeLists.txt lab/CMakeLists.txt)
if(SPANCLOCK_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  file(GLOB checks CONFIGURE_DEPENDS tests/*/CMakeLists.txt bench/*/CMakeLists.txt)
endif()
foreach(list_file IN LISTS parts checks)
  cmake_path(GET list_file PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
