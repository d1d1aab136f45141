spanclock_part(server_daemon spanclock_server spanclock_responder spanclock_config spanclock_clock
               spanclock_monitor spanclock_xdp spanclock_utc_log nlohmann_json::nlohmann_json Threads::Threads)
add_executable(spanclock_server_main main.cc)
target_link_libraries(spanclock_server_main PRIVATE spanclock_server_daemon)
target_compile_definitions(spanclock_server_main PRIVATE SPANCLOCK_VERSION="${PROJECT_VERSION}")
set_target_properties(spanclock_server_main PROPERTIES OUTPUT_NAME spanclock-server)
