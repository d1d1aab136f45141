# Old disks don't know of a slow host

Left by [the fix](recover-overlooks-slow-host.md) that keeps the slowest poll on disk. On disks from before that host, `recover --no-host-survived` is taken
before the host has asked. The word is false, so only its guard fails.

**Fixed by [one longest silence](../../one-schedule.md)** of 2.5 s, except for agents of 0.4.0. It was open at first, since two runs look alike. Until that host's next poll, the servers hold and receive the same as if it had never been. Listening for the longest
poll that any host may set would add two minutes to every `recover`, and so to the outage.

The cures that we had rejected, of which the second is now built:

| cure | why not |
| --- | --- |
| Listen that long only on old disks. | After a reboot, a restored disk looks like a current one after a longer outage. The case's disks are seconds old. |
| Have slow hosts call every second or two. | That is a short poll, and agents of 0.3.0 wouldn't. |
| Have servers call the hosts. | Old disks don't know that host's address. |

Nor would any make a false word safe: a host that is cut off is silent for longer than any watch. Only the wait that the word skips does that.

**Test.** `tests/cases/recover/old_disks_forget_slow_host.py`.
