# Short timeouts add up to a silence

Found by a tester of the core, a model. 0.5.0 has it too.

A site's nearest server was frozen, and missed `--no-unmasked-site`. The other two were 60 ms away, and remote reads had a timeout of 20 ms. All 135 reads that succeeded were 3 s wrong.

**Cause.** A reader believes one server once the others have been silent through three tries, which may take several reads. A late reply ends that count. But the library closed its socket after each timeout, so none ever came.

**Rule: a silence counts only on a port that stayed open** (`RemoteRead::leave_port`). The port is kept while a canvass goes on from read to read. If it is left before that has ended, the tries begin again.
Of reads that overlap, the handle remembers the one that heard a late reply. That part is by reading: no case failed without it.

**Cost.** A dead port is kept for 180 ms longer.

**Our first form caused a bug,** which a new tester, a model, found. It doubted finished canvasses too, at every timeout. Where the third try ended just before a deadline, no read ever succeeded (`timeouts_restart_the_canvass`).

Threads that share a handle [could still miss the reply](overlapping-reads-bury-a-late-reply.md). Tries of seeds outside the roster [had the same fault](../strays/remote-read-outruns-the-cluster.md).

Test: the case of this name.
