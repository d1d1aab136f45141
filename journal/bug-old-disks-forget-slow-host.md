# Old disks don't know of a slow host

Left by [the fix](bug-recover-overlooks-slow-host.md) that keeps the slowest poll on disk. On disks from before that host, `recover --no-host-survived` is taken
before the host has asked. The word is false, so only its guard fails.

**Open, since two runs look alike.** Until that host's next poll, the servers hold and receive the same as if it had never been. Listening for the longest
poll that any host may set would add two minutes to every `recover`, and so to the outage.

**Test.** `tests/cases/operator/old_disks_forget_slow_host.py`, which fails unless the host's poll happens to fall in the watch.
