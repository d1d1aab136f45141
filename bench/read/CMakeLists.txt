add_executable(read_bench read_bench.cc)
target_include_directories(read_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(read_bench PRIVATE spanclock spanclock_page spanclock_cluster Threads::Threads)
set_target_properties(read_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
