# Choosing the length of an outage

## The problem

After a power cut everywhere, reads fail for 17 minutes. That is how long a span of 250 ms can stay readable. With `refuse_ms = 10` it is 44 s, but that setting is fixed at `init`.
A user asked to change it in a running cluster, and to count `recover --down-for` from when the majority stopped. Neither was to add an assumption.

## A refusal limit that changes: not built

The argument that we tried: the disks hold the limit and the wait apart. A lower limit is committed first, and the wait falls only once every older span must have run out.
Disks that go back then hold a longer wait, which is safe. A higher limit raises the wait first.

It fails in both directions. [A model of 40 lines](choosing-the-length-of-an-outage.pml) finds each run.

| | the servers must begin an era after 44 s when | so they do when | and |
| --- | --- | --- | --- |
| raising | The limit was never raised, and the power failed. | It was raised, the power failed, and a backup from before is put back. | A host that is cut off reads on for 12 minutes. |
| lowering | It was lowered long ago, and the power failed. | It was lowered. A backup from before is put back, and the cluster runs on it. Then a backup from after is put back. | A host that synced in between, and is cut off, reads on for 12 minutes. |

Lowering holds with one restore, in 338 states, which is what made the argument look right. But a restore from before the change *raises* the limit, and nobody can see that.
Those servers hold the same as a cluster that never changed it, and must give their hosts 12 minutes. Putting back the wrong backup first is an ordinary mistake, and three of our earlier bugs came from it.

| attempt | why it fails |
| --- | --- |
| Hosts keep the lowest limit that they have seen on disk. | A host that joined after the first restore has seen only the high one. |
| After any gap, give the lowest possible limit until an operator confirms. | Every power cut would cost the holdover that promise 3 gives. |
| Keep the limit in `server.toml`, or rotate the keys with it. | Those are on disks too, and images of whole machines bring them back. |
| Count it as a change of members, which one disk is assumed to keep. | That widens an assumption. Today all disks may go back, even to `init`. |
| Have the operator vouch that older backups are deleted. | That is the same assumption as a promise about the future, which no word is today. |
| Let hosts refuse sooner, and keep the wait. | Safe, but no outage gets shorter. |

Rules 1, 2 and 8 of [base spans](../spec/leases.md) would have added work, since the offset's cap, a permit's length and an era's bound all follow from the limit, and an offset may never fall. They never came into it.
What is built is that `init` and `status` show both durations, so that the choice is made knowingly.

## `--down-for` since the majority stopped: built for the cluster's scope

The credit needs only that no unknown frame was committed in that time. Suppose that half of the members had stopped by then, and that up to the last stop no server started and nobody forced an election.
Each commit needs an acknowledgement from one of that half, so no frame that was made between the two moments was committed before the last stop. From there on the old word holds, since only the processes that answer have run.

| weaker wording | the run that breaks it |
| --- | --- |
| No majority ran at any one moment. | Acknowledgements need not be at one moment. Two followers that crash in turn can commit a frame. |
| That half never ran again, but for its present processes. | One of them restarts, commits frames with the minority, and misses the next election. Or the minority comes back on old disks, as a majority of an earlier roster. |
| Half of the members that `status` lists. | Restored disks may list fewer than there were. |

The wait for an era may count from there too. No permit outlives the cluster's last frame by more than its length (rule 2), and the wait covers that (rule 8). Spans of servers that ran on widen at the rate that it assumes.

**The same duration is false of a site,** which needs no majority to steer itself. And a plain `--down-for` goes to every scope in reach.

| the site's scope must narrow when | so it does when |
| --- | --- |
| Its servers stopped with the majority. | They steered on for a minute, and the hosts that know it are cut off. |

At feature level 4 the simulator gave 5 reads out of order in the second run, by up to 0.48 ms. So the old flag keeps its meaning, and `--since-majority` goes to no scope. With it, that run has none.

In `down-for-since-the-majority-stopped`, the majority stops 60 s before the last server. Twenty seconds after the word, the widest host has 10.2 ms if the duration counts from the last stop, and under 5 ms if from the majority's.
The sites' scopes were left at up to 7.8 ms, where they had 16.5. Each needs its own `--site NAME --down-for`.
