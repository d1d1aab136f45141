# A receiver that was mended while the server was down stays wide

Found by a tester of the fixes to UTC, a model. The reference was still 1 s wide 21 s after the server's start, and by the code stays so for four hours. No read is wrong. 0.3.0 is `good` at once.

**Cause.** [The fix for a mended receiver](bug-mended-receiver-stays-wide-for-hours.md) needs to see chronyd's first update. A server that was down finds only that chronyd's time has moved, and that a reference clock agrees
with it. Pulses after a step would look the same.

**Open.** These were weighed, and none was built:

| option | why not |
| --- | --- |
| Forget the doubt at the server's start | A step beside a restart would again make UTC wrong. |
| Doubt only if the wall clock moved too | That helps only with `-x`. There, a chronyd with `local` restarts on a wrong wall clock and [takes pulses by it](bug-local-pulses-hide-a-noticed-step.md), which would be a wrong answer. |
| Let chronyd's other sources number the seconds | It should work, but the server would have to follow and place every source's measurements, not just the selected one's. |

Restarting chronyd once more, while the server runs, ends the doubt.

**Test.** The case `receiver_mended_while_server_is_down`, which is expected to fail.
