spanclock_part(utc spanclock_wire)
