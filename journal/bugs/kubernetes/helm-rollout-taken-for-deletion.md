# An upgrade or a rollback was taken for the namespace's deletion

**Found by** a tester of the fixes to the chart, a model. With one server in each of three sites, an upgrade whose pods could not start stopped
all three. With one of three servers away, a rollback to the chart of 0.3.0 stopped a second. No release had the wait that failed.

**Cause.** [An earlier fix](helm-namespace-deletion-hangs.md) ended the waits once DNS denied the name of the servers that stay. But a rollout
deletes every site's last pod at once, and a rollback deletes that Service.

**Fix.** The waits end only on what a rollout can't bring about. No agent's pod may have an address either, and a third name, which comes and goes
with the other two, must still resolve. If the Services are missing, the servers wait.

| rejected | why |
| --- | --- |
| keep the Service through a rollback, by `helm.sh/resource-policy` | It would outlive an uninstall, and without it the servers would still stop. |
| an idle pod as a witness | A rollback would delete it too. |
| ready agents only | With one node in each site, a wrong image leaves none. |

**Cost.** Two more Services, one with an endpoint for each node. It is asked only when no server stays. Where the chart's agents run on no node, or an upgrade
leaves every agent and every server unschedulable at once, lone servers still stop together. Deleting the namespace during a rollback to 0.3.0 needs the waits ended by hand.

**Tests.** The cases `helm_upgrade_stops_all_lone_servers`, `helm_upgrade_stops_small_sites_together`, which a second tester wrote, and `helm_rollback_takes_second_server`.
