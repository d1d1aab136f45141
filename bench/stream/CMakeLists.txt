add_executable(stream_bench stream_bench.cc)
target_include_directories(stream_bench PRIVATE ${PROJECT_SOURCE_DIR}/examples)
target_link_libraries(stream_bench PRIVATE spanclock Threads::Threads)
set_target_properties(stream_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
