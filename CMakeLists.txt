cmake_minimum_required(VERSION 3.25)
project(spanclock VERSION 0.2.0 LANGUAGES C CXX
        DESCRIPTION "Time intervals that prove which event came first")

option(SPANCLOCK_PROGRAMS "Build the programs as well as the library" ${PROJECT_IS_TOP_LEVEL})
option(SPANCLOCK_TESTS "Build the tests and benchmarks" ${SPANCLOCK_PROGRAMS})
option(SPANCLOCK_PLANTED_BUGS "Compile in the bugs that the test suite must catch" OFF)
set(SPANCLOCK_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

include(cmake/parts.cmake)
include(cmake/dependencies.cmake)

# Each folder under src/ is one part, and names the parts that it uses.
if(SPANCLOCK_PROGRAMS)
  file(GLOB parts CONFIGURE_DEPENDS src/*/CMakeLists.txt lab/CMakeLists.txt examples/CMakeLists.txt
       postgres/CMakeLists.txt)
else()
  set(parts base time wire cluster quorum os config clock page sync reader)
  list(TRANSFORM parts REPLACE ".+" "src/\\0/CMakeLists.txt")
endif()
if(SPANCLOCK_PROGRAMS AND SPANCLOCK_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  file(GLOB checks CONFIGURE_DEPENDS tests/*/CMakeLists.txt bench/*/CMakeLists.txt)
endif()
foreach(list_file IN LISTS parts checks)
  cmake_path(GET list_file PARENT_PATH folder)
  if(SPANCLOCK_SANITIZE AND folder MATCHES "/(bench/[^/]+|examples)$")
    add_subdirectory(${folder} EXCLUDE_FROM_ALL)
  else()
    add_subdirectory(${folder})
  endif()
endforeach()

add_library(spanclock::spanclock ALIAS spanclock)
add_library(spanclock::static ALIAS spanclock_static)
include(packaging/install.cmake)
