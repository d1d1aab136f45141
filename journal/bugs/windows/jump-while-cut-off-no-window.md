# A small jump during a long cut gets no window

Found by a tester of the clocks, a model. **No node can tell that the reads were wrong, but the list now covers them.**

A host's clocks all jumped by 3 ms as it was cut off for 25 s. It read out of order for 7 s, and reported no window after it synced.

Take a second run with no jump, in which the host's oscillator runs at +60 ppm and the servers' at −60, for those 25 s. All are
sound, and every read is right. After the cut, the host's counter has gained the same 3 ms on the servers'. No packet
passed in between, so every node has seen the same in both runs.

A host could report a window whenever a jump can't be ruled out. That is after every silence longer than the round trip
divided by twice `oscillator_ppm`: half a second on a LAN. Every outage would then void the stamps of every sound host, which are promised to be
right, and would displace a true window, since only the latest is kept. Going by the oscillator's earlier rate would blame sound ones that change theirs.

The manual now says that a jump needs to exceed the drift since the last sync.

Another model tried to refute this once hosts kept a list, so that a window displaces none. The two runs still look alike, also to other hosts and to wall clocks, which jumped too.
The list alone could doubt each silence, with no alarm. But `order --doubtful` would then prove nothing within any takeover or cut, on any host.

**Fix.** A later reviewer, a model, saw that a silence needs only a margin, and no window. Each clear time [now has one](../../margins-for-silences.md), and `order --doubtful` pads spans by it.
The case asked for a window, which would blame every sound host. It now asks that no false order is proved: 35 of 35 pairs were, and 0 of 36 are.

Test: `jump_while_cut_off_no_window`.
