"""Right: a snapshot is the same on a copy of the database, or it is refused (P5).
Trigger: the server's disk goes back to an earlier image, in which each file has the same inode, and
the server is started with no promotion. In the control it took no commit after the image."""

import sys
from pathlib import Path

from pg import REFUSAL, answer, databases
from pg_scenes import go_back_to_backup
from world import verdict

with databases() as (world, server):
    at, shown = go_back_to_backup(pg := server("a"), Path.write_bytes, sys.argv[1:] != ["control"])
    again = answer(pg.connect(), at)
verdict(again not in (shown, REFUSAL), f"the server showed {shown}, and its image gives {again}")
