# `--trust-hosts` took a challenged host's old span

A model had noted it as a lead, with no case. The simulator showed it at the first try.

A host jumped 20 ms as the servers' wall clocks stepped. It was challenged, and read rightly again. The servers then rebooted, and the operator said truly that every host that can read is right.
They took a time that was 14 ms too high, and a sound host that was cut off read 8.6 ms out of order.

**Cause.** [A challenged host keeps its old vote](../windows/challenges-disarm-the-sound-majority.md). The operator vouches for what `spanclock now` shows, and the servers counted something else.

**Rule: once a server has no time, a host votes with what it reads.** It drops the old vote when such a server is new to it, or asks for spans. No vote counts without an echo of that server's reply, so the host has always heard it first.

That [silenced sound dissenters](challenge-silences-the-dissenter.md), so now the host waits for its challenger to lose the time, and the server allows for an old vote itself.

**Not chosen.** Keeping the old vote for servers that have a time. The first count gives the server one, and a second count under the same word would take the old span after all.

**Cost.** If a server reboots while sound hosts are challenged, their narrow votes are lost, and spans narrow by slewing.

Test: `word-takes-a-challenged-hosts-old-span`.
