# A rotation told the operator to give a removed server the new keys

Found by the tester of plain use, a model. After `member remove`, `key rotate add` wrote the new master keys into that server's folder, and listed the file among those to copy.

**Cause.** The command went by the folders, though it had just asked the cluster.

**Rule: only members get new keys.** Other servers' files are neither written nor listed. That includes one that has files and has yet to join, so `member add` now renews its keys.

**Cost.** A step with `--force` asks the cluster too, for up to 2 s. With no steerer it can't tell who is a member, so it writes all files as before, and says so.

**Tests.** The cases `rotation_tells_to_rekey_removed_server` and `joiner_misses_a_rotation`.
