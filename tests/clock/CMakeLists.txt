spanclock_test(clock spanclock_page Threads::Threads)
target_include_directories(clock_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
