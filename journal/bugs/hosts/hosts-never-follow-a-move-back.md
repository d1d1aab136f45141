# Hosts never handed the time to servers that were back at their old addresses

Found by a tester of the time core, a model. All servers moved, and then came back on their old disks, rebooted. Four narrow hosts asked them through their seeds, but none gave its time, and `--no-host-survived` was taken.

**Cause.** A move raises the roster's version. A host took a directory of a lower version only from a server that gave time, and these could get time only from hosts that had taken it.

**Fix.** Once the servers that it uses have been silent for three rounds, a host also takes the directory of a member that wants its time and lacks no change of the roster. A removed server lacks one, or says that it is no member.

**Cost.** None was measured.

**Tests.** The case `hosts_never_follow_a_move_back`, and `Sites.HostsHandTheTimeToServersThatAreBackOnARosterFromBeforeTheyMoved`.
