spanclock_part(time spanclock_base)
