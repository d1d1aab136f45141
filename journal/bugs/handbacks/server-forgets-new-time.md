# A server forgot a time that it had only just got

Found by the developers, who are models, when `AnnouncedRestore.LosesNoChangeThatTheServerHadAcknowledged` failed once on a
busy machine. With 20 copies on two cores it failed or passed 25 s in 35 runs of 100 at fb7660a. A server that had served
was killed, restarted with its note intact, and had no time. One other had, which is too few, so the cluster counted down
17 minutes to a new era.

**Cause.** The note's time was written every 500 ms, since an older span is as good as a newer one, only wider. That
doesn't hold for the first span, or the first of an era.

**Fix.** The note is also written whenever its outline changes: the oscillator, the era, or which scopes have time. No run
of 60 then failed under the same load.

**Wrong guesses.** We first suspected the new rule that a change waits for a save, until the old release failed too. Two
tests that restarted all three servers passed without the fix, probably because the frame's pins gave the time back.

**Cost.** A few more writes to memory at a start.

**Test.** `Restart.AServerThatHasGivenTheTimeOnceKeepsIt`, which failed 8 runs of 8 without the fix.
