add_executable(audit_client client.cc outputs.cc)
target_link_libraries(audit_client PRIVATE spanclock clockbound)
target_include_directories(audit_client PRIVATE ${PROJECT_SOURCE_DIR}/src)
add_executable(audit_bend bend.cc)
target_link_libraries(audit_bend PRIVATE spanclock_clock)
add_executable(audit_relay relay.cc)
set_target_properties(audit_client audit_bend audit_relay PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_custom_target(audit DEPENDS audit_client audit_bend audit_relay spanclock_cli_main
                  spanclock_server_main spanclock_agent_main)

find_package(Python3 REQUIRED COMPONENTS Interpreter)
add_test(NAME audit.small COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/audit.py small
         --build ${PROJECT_BINARY_DIR})
# It judges widths at ten times the usual drift, so a late packet can fail it.
set_tests_properties(audit.small PROPERTIES LABELS audit TIMEOUT 600 PROCESSORS 8)
