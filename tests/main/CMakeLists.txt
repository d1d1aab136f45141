add_library(spanclock_test_main STATIC main.cc)
target_link_libraries(spanclock_test_main PUBLIC GTest::gmock)
target_include_directories(spanclock_test_main PUBLIC ${PROJECT_SOURCE_DIR}/tests)
