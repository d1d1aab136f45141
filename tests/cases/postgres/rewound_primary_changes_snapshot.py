"""Right: after pg_rewind, each snapshot is as it was shown, or is refused (P5, P26). Those that the
new primary answers for are kept.
Trigger: the old primary has shown a commit that its standby lacks. It is rewound, before the new
primary has used the clock or after, and takes over again, by a promotion or without one. In the
control the standby lacks nothing."""

import itertools
import subprocess
import sys

from pg import REFUSAL, answer, databases, one, where
from pg_scenes import commit_and_show
from world import until, verdict

control = sys.argv[1:] == ["control"]
HAS_IT = "SELECT count(*) FROM pg_stat_replication WHERE flush_lsn >= %s"
SETTINGS = "wal_log_hints = on", "wal_keep_size = 256MB"
wrong = []

with databases() as (world, server):
    for number, (is_used, is_promoted) in enumerate(itertools.product((False, True), repeat=2)):
        old = server(f"old{number}", *SETTINGS, socket_apart=True)  # pg_rewind fails on a socket
        db = old.ledger()
        new = server(f"new{number}", copy_of=old, socket_apart=True)
        kept, lost = [commit_and_show(db, 10)], []
        sent = one(db, "SELECT pg_current_wal_flush_lsn()")
        until(lambda: one(db, HAS_IT, sent), 30, "the standby is slow")
        new.crash()
        if not control:
            lost.append(commit_and_show(db, 20))
        old.stop()
        new.start()
        db = new.promote()
        if is_used:
            kept.append(commit_and_show(db, 30))
        db.execute("CHECKPOINT")

        settings = (old.data / "postgresql.conf").read_text()
        rewind = [where("bindir") / "pg_rewind", "-N", "-D", old.data, "--source-server", new.dsn]
        subprocess.run(rewind + ["-R"] * is_promoted, check=True, **old.user)
        until((old.data / "backup_label").exists, 1, "nothing was rewound")
        (old.data / "postgresql.conf").write_text(settings)
        if not control:
            lost.append(commit_and_show(db, 40))
        new.crash()
        old.start()
        db = old.promote() if is_promoted else old.connect()

        if (present := commit_and_show(db, 50)[1]) != [*kept[-1][1], 50]:
            wrong.append((number, "the present", present))
        for at, shown in kept + lost:
            again = answer(db, at)
            if again != shown and (again != REFUSAL or (at, shown) in kept):
                wrong.append((number, shown, again))
        old.crash()
verdict(bool(wrong), f"of four rewinds, these changed or lost a snapshot: {wrong}")
