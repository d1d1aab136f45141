# A word counts only where it was given

**The problem.** A change that exits 0 must have reached the cluster. A removed server that somebody recovers alone answers exactly as the survivor of a true disaster does.
We had [called that undecidable](what-no-server-can-tell.md), and it is. But a rule can be safe in both runs: refuse, and ask this operator for the word too.

| rule | verdict |
| --- | --- |
| Refuse if the history has a `recover` that is new to this machine, and **most** seeds are silent. Lift it by editing the seeds. A study proposed this | It passes the case, by argument. But shrink five servers to two, recover the three that were removed, and most seeds answer. Nor does an edit show in a configuration whose one seed is the stray |
| Refuse if **any** member that was seen from here is left out | Replace all three servers, recover one of the old, and add the other two back: none is left out |
| Refuse after **every** `recover` that is new to this machine | Chosen where there are notes. It needs no new format: a forced election is a change, and so begins a branch, and `admin.toml.latest` has the branch of the last change seen |
| The same with no notes | A pod keeps none, so no pod could ever change a cluster that was once recovered. There the seeds decide: refuse while one outside the roster is silent |

The two counterexamples are argued, not played. Old disks get a like rule: servers that lack a noted change, and leave out a noted member, are unvouched too. If they leave out nobody, they are an ordinary restore.

**What nearly went wrong.** `status` noted any steered view as the latest, so one look would have lifted the refusal. An unvouched view is now never noted. And the steerer marks its own
forced election as saved a moment after `recover` has been told that it is done. The note counts it as saved, or else that machine's next command could be refused.

Only changes are refused. A monitor's `status --check` on another machine still passes after a true `recover`, with a warning. `member wait-to-stop` believes such servers about one of their own, but not that a name is no member.

## What can't be decided

1. **Restored disks.** Run A: three servers are backed up, lose power, and come back on those disks. Run B: after the backup they are replaced by three others, which are then cut off, and the backups are started at the old addresses.
   The second operator last looked before the backup. Every packet that reaches the command, and every file that it has, is the same in both. A is an ordinary reboot, after which changes must work. B breaks the assumption that a disk with the last change answers.
2. **A false word of one's own.** The operator vouches for strays, by `recover` or, with no notes, by seeds that name only them. The run in which the word is true is the same.

Another model tried to refute both, and could not.

| its attempt | why it fails |
| --- | --- |
| For 1: treat every resumption by the disks like a `recover`, and refuse changes until this operator vouches | It is safe in both runs, but every reboot of all servers then needs a word. `stray_with_many_reboots_wins` changes settings after each of four, and would set no scene. The operator knows no more than the command, so it only turns 1 into 2. And a cluster's first start is such a resumption, so no pod could change anything. Argued, not played |
| For 2: with no notes, refuse after every `recover`, whatever the seeds say | Safe too, but no pod could ever change a cluster that was once recovered. The operator's own `recover` on strays remains either way |
| A third run, which the notes could decide: five servers shrink to three, and the two that were removed meet one member on an old disk. They leave out no noted member | Played: they elected nobody in 30 s, since a resumption by the disks needs all five |

The clause in the guarantees is no new assumption. It stands in the column of consequences, and run B already breaks the assumption beside it.
A look by a command of 0.6.0 notes any steered history, and so vouches for it. The rule holds on a machine only from its upgrade on.

**Measured.** The 117 cases of `strays`, `membership` and `recover` ended as expected with no edit to any of them.
