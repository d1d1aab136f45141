spanclock_part(cli spanclock_monitor spanclock_admin spanclock_config spanclock_page spanclock_clock
               spanclock_static spanclock_ledger spanclock_feeds spanclock_utc_log)
add_executable(spanclock_cli_main main.cc)
set_target_properties(spanclock_cli_main PROPERTIES OUTPUT_NAME spanclock)
target_compile_definitions(spanclock_cli_main PRIVATE SPANCLOCK_VERSION="${PROJECT_VERSION}")
target_link_libraries(spanclock_cli_main PRIVATE spanclock_cli)
