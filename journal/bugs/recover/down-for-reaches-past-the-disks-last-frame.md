# A `--down-for` that the servers' own disks refuted was cut to fit, and used

Found while [breaking the recovery](../../breaking-the-recovery.md) of 0.5.0, and listed by a model as K131. The credit then ran from the disks' last frame, though later ones were lost.

**Rule.** That frame shows that an earlier process ran, so a word that reaches more than some seconds past it is false, and is refused.

**Cost.** A script that gave a generous duration is now refused, even where no frame was lost.

**Left.** A word that is too long by less than the disks' age. Servers and hosts then hold the same as after an outage that truly began so much earlier.

**Tests.** The case of this name; `ByWord.IsRefusedIfAnEarlierProcessHeldAFrameFromWithinIt`.
