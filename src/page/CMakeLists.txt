spanclock_part(page spanclock_clock)
