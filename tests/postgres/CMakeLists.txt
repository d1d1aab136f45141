# A server can't load a module that was built with a sanitizer.
if(SPANCLOCK_SANITIZE)
  return()
endif()

add_test(NAME postgres.extension COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/extension_test.py)
set_tests_properties(postgres.extension PROPERTIES LABELS postgres TIMEOUT 300 ENVIRONMENT
  "BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/examples/ledger")
