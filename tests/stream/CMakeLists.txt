spanclock_test(stream spanclock spanclock_page spanclock_responder spanclock_config Threads::Threads)
target_include_directories(stream_test PRIVATE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/tests)

# A build with a sanitizer has no examples.
if(SPANCLOCK_SANITIZE)
  return()
endif()

find_package(Python3 REQUIRED COMPONENTS Interpreter)
add_test(NAME stream.faults COMMAND Python3::Interpreter
         ${CMAKE_CURRENT_SOURCE_DIR}/stream_test.py ${PROJECT_BINARY_DIR})
set_tests_properties(stream.faults PROPERTIES LABELS stream TIMEOUT 120
                     PROCESSORS ${SPANCLOCK_REALTIME_CORES})
