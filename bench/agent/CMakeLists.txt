find_package(benchmark REQUIRED)
add_executable(responder_bench responder_bench.cc)
target_link_libraries(responder_bench PRIVATE spanclock_sync benchmark::benchmark_main)
add_executable(polling_model polling_model.cc)
target_link_libraries(polling_model PRIVATE spanclock_time)
set_target_properties(responder_bench polling_model
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
