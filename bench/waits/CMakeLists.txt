add_executable(waits_bench waits_bench.cc)
target_include_directories(waits_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(waits_bench PRIVATE spanclock spanclock_page spanclock_cluster Threads::Threads)
set_target_properties(waits_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
