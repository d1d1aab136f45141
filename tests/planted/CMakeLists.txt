find_package(Python3 REQUIRED COMPONENTS Interpreter)
add_test(NAME planted.edits_apply
         COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/run.py check)
set_tests_properties(planted.edits_apply PROPERTIES LABELS planted)
