spanclock_part(wire spanclock_time -l:libsodium.a)
