# A receiver that was mended while the server was down stays wide

Found by a tester of the fixes to UTC, a model. The reference was still 1 s wide 21 s after the server's start, and by the code stays so for four hours. No read is wrong. 0.3.0 is `good` at once.

**Cause.** [The fix for a mended receiver](mended-receiver-stays-wide-for-hours.md) needs to see chronyd's first update. A server that was down finds only that chronyd's time has moved, and that a reference clock agrees
with it. Pulses after a step would look the same.

**Open: no node can tell from its chronyd.** Take two runs. In both, chronyd's time was 2 s ahead of the wall clock when the server stopped, and is on it when the server starts.

| run | the `refclock` | the wall clock | while the server is down |
| --- | --- | --- | --- |
| A | gives the whole time, at first 2 s ahead | is right | the receiver is mended, and chronyd restarts |
| B | gives pulses, at first numbered by an NTP server that the server never saw selected | is 2 s slow | that server falls silent, and chronyd restarts with `local` |

Give A an NTP server that agrees with its receiver, and falls silent too. chronyd's replies are then the same in both. A reference that is narrow in A is 2 s wrong in B.

| option | why not |
| --- | --- |
| Forget the doubt at the server's start | A step beside a restart would again make UTC wrong. |
| Forget it if chronyd's time has come back to the wall clock during a gap | This was built. The case passed, and in run B reads missed UTC by 2 s. |
| Let chronyd's other sources number the seconds | A neighbor that follows this chronyd would hand its wrong second back, and a reply doesn't say whom a source follows. Not built. |
| Let the other references number them | Their votes would no longer be independent, and where they are a majority the wide one costs nothing. Not built. |

Restarting chronyd once more, while the server runs, ends the doubt.

**Tests.** The case `receiver_mended_while_server_is_down` is like A, and is expected to fail. `local_pulses_begin_while_server_is_down` is like B.
