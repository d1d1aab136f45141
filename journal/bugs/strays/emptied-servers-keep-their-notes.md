# Emptied servers brought a stray's time and roster back in their notes

Found by the tester of the operator's tools, a model. The runbook says to stop strays and empty their data folders. Without a reboot, their notes still held the strays' era,
which then displaced or ended the cluster's. They also held a saved roster of a higher version, which made the cluster wait after its next power cut.

**Rule.** A start that gives up the note's register gives up its time too. What a server knew to be saved ends once it has a seat in a cluster that makes frames.

The tester proposed to drop that knowledge at the start. But it is what exposes a lost change when most disks are emptied, so it stays until then.

**Cost.** Servers that all restart on empty disks, or on another roster's, must take the time from their hosts.

**Tests.** `emptied_strays_bring_their_era`, `emptied_server_ends_the_clusters_time`, `emptied_server_blocks_a_later_reboot`.
