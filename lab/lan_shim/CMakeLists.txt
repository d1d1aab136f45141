# Both lie beside the lab, which finds them there. A preloaded library comes before any sanitizer's
# runtime, so it can't use one.
add_library(spanclock_lan_shim MODULE shim.cc)
set_target_properties(spanclock_lan_shim PROPERTIES
  PREFIX "" OUTPUT_NAME spanclock-lab-lan LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
target_compile_options(spanclock_lan_shim PRIVATE -fno-sanitize=all)
target_link_options(spanclock_lan_shim PRIVATE -fno-sanitize=all)

# Nothing can be preloaded into the agent, which is static. So this is the agent with the shim.
add_executable(spanclock_lab_agent shim.cc)
set_target_properties(spanclock_lab_agent PROPERTIES OUTPUT_NAME spanclock-lab-agent)
target_link_libraries(spanclock_lab_agent PRIVATE spanclock_agent_entry)
