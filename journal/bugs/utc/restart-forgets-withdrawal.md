# A restart forgot a withdrawal

A reviewer reasoned it out, and a tester showed it; both were models. A host that missed a withdrawal went on giving the old UTC, 45 ms
wrong, if the servers had restarted before it returned.

**Cause.** A withdrawal is only in servers' memory, and a host took a reply without an offset for no news.

**Fix.** A host keeps an offset that is over 2 s old only while servers still give one, and a new agent overwrites the page's.
Sending the list's version with each offset would do too, but changes every reply and the page.

**Cost.** If no majority of references is heard, and the servers have lost the offset by restarting, reads fail at once. They used to
widen for 17 minutes. An agent of 0.3.0 doesn't have the rule.

**Tests.** `tests/cases/utc/restart_forgets_withdrawal.py`, and `Withdrawal.AHostKeepsAStaleOffsetOnlyWhileAServerHoldsOne`.
