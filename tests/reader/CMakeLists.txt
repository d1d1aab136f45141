spanclock_test(reader spanclock spanclock_page spanclock_wire Threads::Threads)
