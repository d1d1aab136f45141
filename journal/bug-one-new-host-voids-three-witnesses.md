# One new host cancelled the word of three old ones

Found by a tester of these fixes, a model. All processes stopped for 25 s, and a new host started with them. The old hosts were still 8.2 ms wide 15 s later.

**Cause.** [A witness](bug-originals-go-on-unheard-by-hosts.md) must not have got its span from the restarted servers. A restarted agent echoes nothing to prove that, and any host without
a span cast doubt on all such.

**Fix.** The doubt falls on that host alone. Each host stands for one of 64 bits, and the servers pool those heard with a span and those heard without. A bit of the first kind only is a witness.

**Cost.** 16 bytes in an acknowledgement while no frames come. Hundreds of new hosts cover all bits, which costs only width, and only if all agents have restarted.

**Tests.** The case `one_new_host_voids_three_witnesses`, and `Server.CountsAStop*`.
