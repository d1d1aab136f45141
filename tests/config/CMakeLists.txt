spanclock_test(config spanclock_config)
target_include_directories(config_test PRIVATE ..)
