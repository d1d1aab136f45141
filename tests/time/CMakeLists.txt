find_package(rapidcheck REQUIRED)
spanclock_test(time spanclock_clock spanclock_wire rapidcheck)
