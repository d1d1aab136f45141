# Every wall clock was slow after a restore

The rest of K23. A reviewer, a model, [refuted](../../refuting-the-arguments.md) the argument that nothing could show it. Stamps went back by 7 s in the scenario.

**Cause.** Restored disks left the date as the only bound on earlier reads, though each host's file names a frame from its last 30 s.

**Rule.** Hosts tell that frame. If two are past the disks' saved horizon, no read was above that frame, plus 30 s, plus the life of a span. An unattended era waits until the date passes this bound.
If the other clocks are below the frame too, all have surely gone back: the era begins at the bound, and no word hastens it. Disks that are the last ones written are never behind, so an ordinary power cut is as before.

**Cost.** After a restore, up to 30 s more of waiting. Agents sync their file twice a minute: with once, the wait failed `era-from-an-aged-backup-beside-a-far-wall-clock`.
Eight bytes in the request of a host that has no time.

**Left.** A word is still taken if the date is past the frame, since each restore would otherwise cost 18 minutes. So a clock that comes back between that frame and the last read misleads it
(`word-beside-a-clock-that-lost-under-a-minute`). Hosts of earlier releases have no file. At feature level 4, a site's or region's own frames are not told.

**Tests.** The scenario of this name, and `furthest-wall-clock-is-silent-after-a-restore`; simulated hosts now keep the file. The table of `decide`, and `OtherClocks.TwoHostsShowAFrameThatNoClockMoves`.
