# Builds alone against an installed Spanclock, or as a part of Spanclock's own build.
cmake_minimum_required(VERSION 3.25)
project(spanclock_examples LANGUAGES C CXX)
if(PROJECT_IS_TOP_LEVEL)
  find_package(spanclock REQUIRED)
endif()
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_executable(stamp_c stamp.c)
target_link_libraries(stamp_c PRIVATE spanclock::spanclock)

add_executable(stamp_cc stamp.cc)
target_link_libraries(stamp_cc PRIVATE spanclock::spanclock)

foreach(role merger writer)
  add_executable(stream_${role} stream/${role}_main.cc)
  target_compile_features(stream_${role} PRIVATE cxx_std_20)
  target_link_libraries(stream_${role} PRIVATE spanclock::spanclock -pthread)
endforeach()

add_executable(shard shards/main.cc)
target_compile_features(shard PRIVATE cxx_std_20)
target_link_libraries(shard PRIVATE spanclock::spanclock -pthread)
