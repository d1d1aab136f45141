spanclock_part(os spanclock_wire Threads::Threads)
