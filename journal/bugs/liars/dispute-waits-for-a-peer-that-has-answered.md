# A server in dispute waited for a peer that had already answered

Found by a reviewer, a model, that played `one-of-two-servers-jumps-as-hosts-reboot` at other seeds. Hosts refused reads for over 3 s before `status` named the cause.
That happened at 30 seeds of 100, and at 7 before scopes had their own steerers by default.

**Cause.** Three waits add up. The liar counts its hosts' votes for 750 ms, and drops its time. Frames then stop, and the steerer gives the hosts 2 s to give the time back before it calls an operator.
The third came when the jump also restarted the two servers' link, as it now did at 9 seeds of 24, and before at 1. The new oscillator gave its peers 150 ms to answer before it asked any host.

**Fix.** A server that is in dispute asks its hosts at once, since its peer has answered.

**Cost.** None measured. The liar drops its time within 1.08 s, where it took up to 1.18.

**What remains.** One seed of 150 still fails. The other two waits and the hosts' polls can just pass 3 s.

**Test.** `Scenarios.AJumpOfOneOfTwoServersIsNamedInTimeWheneverItComes`.
