spanclock_part(client spanclock_sync)
