spanclock_test(sim spanclock_sim)
target_compile_definitions(sim_test PRIVATE SOURCE_DIR="${PROJECT_SOURCE_DIR}")
