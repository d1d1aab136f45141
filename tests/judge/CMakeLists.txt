spanclock_test(judge spanclock_judge)
