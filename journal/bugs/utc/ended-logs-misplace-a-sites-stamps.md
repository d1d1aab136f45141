# Logs that had ended misplaced a site's stamps

Found by a tester of the clients, a model. Two wrong references were stopped and taken off the list. `utc convert --scope` then gave bounds that missed UTC for a later stamp, and exited 0.

**Cause.** A log that has ended counted for only 5 s beside a live one in the cluster's scope, but for an hour in a narrower one. Two such logs bore each other out.

**Rule: that limit holds in every scope.** The cost is that a site's stamps get no bounds while only one of its servers logs, unless the operator passes `--trust-one-server`.

**Tests.** The case `ended_logs_misplace_a_sites_stamps`, and `UtcLog.LogsThatHaveEndedHaveNoVoteOnASitesOffset`.
