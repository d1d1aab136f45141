spanclock_part(sim spanclock_judge spanclock_server spanclock_responder spanclock_agent_daemon
               spanclock_admin spanclock_clock)

# ASan makes a simulation about six times as slow, which is no hang.
set(slowdown 1)
if(SPANCLOCK_SANITIZE MATCHES address)
  set(slowdown 6)
endif()
set_source_files_properties(trial.cc PROPERTIES COMPILE_DEFINITIONS SPANCLOCK_SLOWDOWN=${slowdown})
