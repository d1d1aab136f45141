spanclock_test(scenario spanclock_scenario)
target_compile_definitions(scenario_test PRIVATE SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_include_directories(scenario_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
