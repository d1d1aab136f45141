add_subdirectory(rig)

add_executable(faulty_server faulty_server/main.cc)
target_link_libraries(faulty_server PRIVATE spanclock_server_daemon)
target_link_options(faulty_server PRIVATE LINKER:--wrap=fsync,--wrap=write)
set_target_properties(faulty_server PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

spanclock_test(server_daemon spanclock_server_daemon spanclock_rig)
target_compile_definitions(server_daemon_test PRIVATE FAULTY_SERVER="$<TARGET_FILE:faulty_server>")
add_dependencies(server_daemon_test faulty_server)
