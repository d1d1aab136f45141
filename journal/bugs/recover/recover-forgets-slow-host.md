# `--no-host-survived` was taken between the polls of a slow host

Found by a tester of the operator's tools, a model. A host with `poll_ms = 7000` in its own file survived. Between its
polls `status` said that no host had the time, and the word was taken: stamps went back 1,100 s.

**Cause.** The watch forgot a reader after two of the cluster's polls.

**Fix.** The rule of [recover ignores slow frames](recover-ignores-slow-frames.md). Agents also poll quickly once
a server tells them that it needs the time. Keeping a reader until its span is too wide was rejected: a host that was
rebooted as told would block a true word for 12 minutes.

**Cost.** Once a slow host has been heard, any host that has rebooted blocks the word for two of those polls. A host
that has not polled since the servers started can't be heard, and the runbook says so.

**Tests.** The case `recover_forgets_slow_host`, and `Word.ThatNoHostSurvivedIsRefusedBetween*`.
