spanclock_part(scenario spanclock_config)
target_include_directories(spanclock_scenario PUBLIC ${PROJECT_SOURCE_DIR}/lab)
