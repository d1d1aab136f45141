spanclock_test(wire spanclock_wire)
