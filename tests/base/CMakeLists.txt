spanclock_test(base spanclock_base)
