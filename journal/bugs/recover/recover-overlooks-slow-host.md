# `recover --no-host-survived` overlooked a host that polls rarely

Left by [an earlier fix](recover-forgets-slow-host.md), whose author, a model, pointed it out. The word was taken 3 s after all servers had rebooted,
while a host with a poll of 15 s could still read.

**Cause.** The watch knew a host's own poll only once it had heard that host.

**Fix.** Hosts' cards tell their polls. Each server keeps the slowest on its disk, and its watch lasts two of those. A process lowers the
figure only after two minutes, and only while frames come. The case then showed that an agent held its first card back until its
second poll, so a slow one now asks once more at once.

**Cost.** With such a host every word takes that long, up to two minutes, even if the host is gone. `hosts --forget` ends that beforehand. A change
of the figure costs a save.

**What is left.** Disks from before that host's first card, such as the files from `init`, look just as they would if it had never been.

**Tests.** The case `recover_overlooks_slow_host`, and `Watch.LastsTwoPollsOfASlowHost*`.
