spanclock_part(wire spanclock_time sodium)
