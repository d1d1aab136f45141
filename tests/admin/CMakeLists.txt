spanclock_test(admin spanclock_admin)
