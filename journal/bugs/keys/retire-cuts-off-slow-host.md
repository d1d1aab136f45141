# After the servers' reboots, `retire` cut off a slow host

Found by a tester of the packages and the chart, a model. The host had a long `poll_ms` of its own, lagged a step, and had yet to ask the rebooted servers.

**Cause.** A list of hosts counted as complete after two of the cluster's polls.

**Fix.** Servers tell the slowest poll that their disks remember, and `key rotate` waits for two of those.

**Not changed.** `status --check` goes by the cluster's poll still. One slow host would otherwise hold up each step of a rolling restart for up to two minutes, and it is listed again when it next asks.

**Cost.** `use` and `retire` refuse for that long after two servers of a site have started. Servers whose disks are new too, or that run 0.3.0, know of no slow host.

**Test.** The case `retire_cuts_off_slow_host`.
