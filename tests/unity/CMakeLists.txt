find_package(Python3 REQUIRED COMPONENTS Interpreter)
add_test(NAME unity.keeps_meanings COMMAND Python3::Interpreter
                                           ${CMAKE_CURRENT_SOURCE_DIR}/unity_test.py)
set_tests_properties(unity.keeps_meanings PROPERTIES LABELS unity)
