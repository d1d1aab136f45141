# A stall let a server stop out of turn

A tester of the chart and the commands, a model, noted the lead. One server had just had its turn. Another stalled for a second, and was told that it may stop too.

**Cause.** A server that isn't ready needs no turn, since the others wait for it. But one missed answer counted, which the others need not have seen.

**Fix.** It goes without a turn only once that has been so for the length of a turn.

**Cost.** A server that is down, or no member, waits 3 s.

**Test.** The case `stall_lets_two_servers_stop`.
