"""Right: a snapshot is the same on a copy of the database, or it is refused (P5).
Trigger: a backup is copied back over the server's folder as rsync does it, replacing only the files
that have changed. The server had gone on after the backup. In the control it took no commit."""

import shutil
import sys

from pg import REFUSAL, answer, databases
from pg_scenes import go_back_to_backup, reopen_any_restart
from world import verdict


def replace(path, content):
    (partial := path.with_name(".partial")).write_bytes(content)
    shutil.chown(partial, "postgres")
    partial.rename(path)


with databases() as (world, server):
    at, shown = go_back_to_backup(pg := server("a"), replace, sys.argv[1:] != ["control"])
    again = answer(reopen_any_restart(pg.connect()), at)
verdict(again not in (shown, REFUSAL), f"the server showed {shown}, and its backup gives {again}")
