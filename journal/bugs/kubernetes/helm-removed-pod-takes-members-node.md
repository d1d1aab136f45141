# A removed server's pod took a member's node

Found by a tester of the chart, a model. It has [the same cause and fix](helm-removal-lets-second-server-go.md) as another bug: one of the last two
servers was let go.

**Test.** The case `helm_removed_pod_takes_members_node`.
