add_test(NAME docs.links COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_links.py)
set_tests_properties(docs.links PROPERTIES LABELS docs)
add_test(NAME docs.prose COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_prose.py)
set_tests_properties(docs.prose PROPERTIES LABELS docs ENVIRONMENT PYTHONDONTWRITEBYTECODE=1)
