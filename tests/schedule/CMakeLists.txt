add_executable(failing_tests failing_tests.cc)
target_link_libraries(failing_tests PRIVATE spanclock_test_main)
set_target_properties(failing_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

find_package(Python3 REQUIRED COMPONENTS Interpreter)
add_test(NAME schedule.rules COMMAND Python3::Interpreter
                                     ${CMAKE_CURRENT_SOURCE_DIR}/schedule_test.py)
set_tests_properties(schedule.rules PROPERTIES LABELS schedule
                     ENVIRONMENT FAILING_TESTS=$<TARGET_FILE:failing_tests>)
