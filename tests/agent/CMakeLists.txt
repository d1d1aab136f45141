spanclock_test(agent spanclock_agent)
