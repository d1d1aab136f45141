spanclock_test(formats spanclock_server_daemon spanclock_test_support)
target_compile_definitions(formats_test PRIVATE SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}")
