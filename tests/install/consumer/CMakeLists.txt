cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES C CXX)

include(FetchContent)
FetchContent_Declare(spanclock GIT_REPOSITORY ${URL} GIT_TAG ${COMMIT})
FetchContent_MakeAvailable(spanclock)

add_executable(stamp_shared stamp.c)
target_link_libraries(stamp_shared PRIVATE spanclock::spanclock)
add_executable(stamp_static stamp.c)
target_link_libraries(stamp_static PRIVATE spanclock::static)
