find_package(Python3 REQUIRED COMPONENTS Interpreter)
add_test(NAME layers.check_can_fail COMMAND Python3::Interpreter
                                            ${CMAKE_CURRENT_SOURCE_DIR}/layers_test.py)
set_tests_properties(layers.check_can_fail PROPERTIES LABELS layers)
