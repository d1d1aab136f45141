spanclock_part(agent_daemon spanclock_agent spanclock_clock spanclock_config spanclock_page
               Threads::Threads)

# All of the program, which the lab links too.
add_library(spanclock_agent_entry OBJECT main.cc)
target_compile_definitions(spanclock_agent_entry PRIVATE SPANCLOCK_VERSION="${PROJECT_VERSION}")
target_link_libraries(spanclock_agent_entry PUBLIC spanclock_agent_daemon spanclock_feeds)
# Shared libraries would cost each agent more private memory than all of its own data.
if(NOT SPANCLOCK_SANITIZE)
  target_link_options(spanclock_agent_entry INTERFACE -static -Wl,--gc-sections)
endif()

add_executable(spanclock_agent_main)
set_target_properties(spanclock_agent_main PROPERTIES OUTPUT_NAME spanclock-agent)
target_link_libraries(spanclock_agent_main PRIVATE spanclock_agent_entry)
