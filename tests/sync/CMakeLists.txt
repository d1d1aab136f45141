spanclock_test(sync spanclock_sync)
