if(NOT TARGET spanclock_server)
  return()
endif()
spanclock_part(sim spanclock_judge spanclock_server spanclock_agent spanclock_admin spanclock_clock)
