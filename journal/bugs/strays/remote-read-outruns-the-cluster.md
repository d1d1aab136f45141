# A remote read outruns the cluster, and believes strays

Found by a tester of the clients, a model, in two forms. 0.5.0 has at least the first.

Three replaced servers ran again on old disks, near the reader. The cluster was 60 ms away, and the seeds named both. The strays' time was 100 s off.

- A new handle had timeouts of 20 ms. All 46 reads that succeeded were wrong, though the cluster answered every packet.
- Another had timeouts of 2 s, and lost its first read's packets to the cluster. It was still wrong 40 s later, in 20 reads of 20.

**Cause.** Seeds outside the roster must have their say, and their replies came after the read had ended. The library had then closed the port, so that three tries passed for a silence. Or it took the reply only as a sign of life, and ignored the changes that it told of.

**Rule: a seed's reply counts whenever it comes** (`Trust::hear_late`). So the port is kept while seeds are being tried, as it [already was](../liars/short-timeouts-add-up-to-a-silence.md) for a canvass.

**Cost.** A dead port is kept for up to three more tries.

**Our first form caused a bug,** which a new tester, a model, found. Reads a minute apart began the tries anew each time, and kept a dead port for good. Such a read now leaves it (`Remote.RareShortReadsLeaveADeadPort`).

**What stays.** A handle that has yet to hear the cluster believes strays. It asks one silent seed every 5 s.

Tests: `FarCluster.*`. Both of the tester's scripts end right too.
