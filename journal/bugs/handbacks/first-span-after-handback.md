# A rebooted host's first read comes late after a handback

Found by the tester who kept the last record, a model, in load seed 8101011. **Open; there was no time to try a fix.** No read is wrong, and 0.3.0's agent is as late.

All servers reboot, and so does a host in a site with no servers. Just three other hosts, in two sites, have the time. That host's first read came after 1.5 to 3.6 s in five tries
on a busy machine, where 3 s is promised. If the servers only restart, it takes 0.6 to 0.8 s.

**Likely cause,** from logs and reading: the handback takes about 2.6 s, and the agent then holds its first span back as at any start. The two waits add up.

**Test.** The case `first_span_after_handback`, which may fail.
