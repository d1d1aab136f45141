spanclock_test(lanes spanclock_sim)
