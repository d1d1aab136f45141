# A flood that named the cluster crowded out commands

The manual admitted it, and the model that listed 0.5.0's known bugs found it there (K49). With one flooding process, 13 of 15 runs of `status` took a sound server for silent. Any user of any host can learn the cluster's id.

**Rule: the kernel sorts by something that only a key gives.** The header of each server's and command's datagram ends in 16 bits of a MAC under its key, and each lane has a twin for those. A forged member's address no longer reaches the heartbeats' lane either.

Hosts' tickets change with cluster time, but servers and commands are needed most when there is none. And only 16 bits were free in a header that 0.5.0 must still read.

**Cost.** Three more sockets, one more system call for each turn of the control thread, and a short MAC for each datagram.

**Left.** Whoever reads the control traffic can copy the bits.

**Tests.** The case `flood_crowds_out_commands`, and `Lanes.AFloodThatKnowsOnlyTheCluster*`.
