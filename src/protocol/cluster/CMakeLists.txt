spanclock_part(cluster spanclock_utc)
