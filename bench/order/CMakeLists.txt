add_executable(order_ledger generate.cc)
target_link_libraries(order_ledger PRIVATE spanclock_os Threads::Threads)
set_target_properties(order_ledger PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
