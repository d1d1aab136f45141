spanclock_test(utc spanclock_sim spanclock_utc_log spanclock_static spanclock_test_support)
target_compile_definitions(utc_test PRIVATE SCENARIOS="${CMAKE_CURRENT_SOURCE_DIR}/scenarios")
