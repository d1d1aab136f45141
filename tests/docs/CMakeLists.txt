add_test(NAME docs.links COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_links.py)
set_tests_properties(docs.links PROPERTIES LABELS docs)
