# An image of the disk answered for lost commits

Found by a tester, a model, and kept open in 0.6.0. The server showed [10, 20], and after its disk went back to an image it gave [10].

**Cause.** The image has the same bytes and inodes as a server that was only down, and a restart added no gap.

**Fix.** [Every start adds one](../../gaps-for-restarts-and-old-pasts.md), which `reopen_last_restart` deletes.

**Cost.** Each downtime is refused until then, with the 0.3 to 1.1 s before it. An idle database takes 1% of a core.

**Tests.** The case `disk_image_answers_for_lost_commits`, and `tests/postgres/restart_test.py`.
