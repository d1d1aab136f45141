# Copies of one running machine have one vote

Found by a tester of the fixes to the time core, a model. Six sound hosts with one boot id never gave rebooted servers
the time. In 0.3.0 they did.

**Cause.** [A voter is now a boot id](one-machine-three-votes.md).

**Open.** The rule stays, since the old one gave wrong spans. No way was found to tell copies from containers, by reading:

| what differs between copies | why it won't do |
| --- | --- |
| addresses, MACs, names, anything that an agent draws | Containers differ in those too. |
| the boot time, or the counter | Copies that resume together share them. Time namespaces make them differ on one kernel. |
| the firmware's UUID | The kernel reads it at boot, so copies share it. |
| a file in which a machine's agents could meet | Containers share no folder. |

Each error of that kind counts one machine as three, and gives wrong spans. The present error costs a wait, which `recover --trust-hosts` ends.

**Test.** `tests/cases/handbacks/snapshot_clones_have_one_vote.py`, which is expected to fail.
