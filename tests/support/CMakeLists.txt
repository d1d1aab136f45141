# Helpers for tests that drive the built programs as a user would.
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
spanclock_part(test_support spanclock_os PkgConfig::httplib nlohmann_json::nlohmann_json
               GTest::gmock)
target_include_directories(spanclock_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(spanclock_test_support PRIVATE
                           SPANCLOCK_PROGRAMS="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
foreach(program spanclock_cli_main spanclock_server_main spanclock_agent_main)
  if(TARGET ${program})
    add_dependencies(spanclock_test_support ${program})
  endif()
endforeach()
