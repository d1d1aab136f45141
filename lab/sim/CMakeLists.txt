spanclock_part(sim spanclock_judge spanclock_server spanclock_responder spanclock_agent_daemon
               spanclock_admin spanclock_clock)
