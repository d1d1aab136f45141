# recipes.inc is the C++ of docs/recipes.md. tests/postgres runs its SQL.
set(page ${PROJECT_SOURCE_DIR}/docs/recipes.md)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page})
file(READ ${page} text)
string(REPLACE ";" "<semicolon>" text "${text}")
string(REGEX MATCHALL "```cpp\n(`?[^`])*" blocks "${text}")
string(JOIN "" code ${blocks})
string(REPLACE "```cpp" "" code "${code}")
string(REPLACE "<semicolon>" ";" code "${code}")
file(CONFIGURE OUTPUT recipes.inc CONTENT "@code@" @ONLY)

spanclock_test(recipes spanclock spanclock_test_support)
target_include_directories(recipes_test PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
