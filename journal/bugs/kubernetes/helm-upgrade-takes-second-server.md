# helm upgrade took a second server down

**Found by** a tester of the packages, the chart and the alert rules, a model. With the node of `clock-east-0` drained, the
upgrade deleted `clock-east-2`. Nobody steered, and every node refused reads.

**Cause.** A parallel StatefulSet waits only for its own pods of a higher number, and the disruption budget doesn't bind it.

**Fix.** A server's pod runs `spanclock member wait-to-stop` before it stops, whoever deleted it. That returns once all other
members are ready. Servers that ask together take turns, so sites no longer lose one each at the same moment. A server that
is not ready itself doesn't wait, so a bad rollout can be undone. The chronyd is now a sidecar, which runs as long as the
server.

**What failed.** Not taken: a hook before the upgrade sees one moment, misses `rollout restart`, and blocks the upgrade that
would mend a cluster. `OrderedReady` can't be set on an existing StatefulSet, and its first server would wait for a majority
for ever.

**Cost.** Upgrades take longer, since each server waits for its turn. Stopping several servers on purpose needs
[a command](helm-dns-outage-stops-waiting-server.md). A chronyd needs Kubernetes 1.29.

**Tests.** The case `helm_upgrade_takes_second_server`, and `tests/cli/stopping_test.cc`. The stand-in kubelets now run the
hook; no real one has.
