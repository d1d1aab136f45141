spanclock_part(agent spanclock_sync)
