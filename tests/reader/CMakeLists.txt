spanclock_test(reader spanclock spanclock_page spanclock_responder spanclock_config Threads::Threads)
target_include_directories(reader_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
