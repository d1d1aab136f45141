spanclock_part(sim spanclock_judge spanclock_server spanclock_responder spanclock_agent
               spanclock_admin spanclock_clock)
