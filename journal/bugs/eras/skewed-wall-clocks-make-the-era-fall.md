# Skewed wall clocks made the era fall

The swarm's seed 74023396 ended with "nobody steers". A tester, a model, traced it, and showed it on real processes. One server's wall clock was 20 s fast, and no clock was set. After two power cuts and a restore, the epoch and the era's number had fallen by 12 hours, and a token was refused as one of a later era.

**Cause.** A candidate dated the epoch by its own clock. If that was over a second behind the last epoch, it leapt by up to 19 hours. The next restore went by the date again.

**Rule: an epoch is dated as an era is,** by the latest of the voters' clocks, up to an hour past most of them. Pre-votes carry the clocks. The fast server may be away, so a leap is also no longer than the clocks are behind.

We looked for a leap that keeps two starts from one disk in order, by a falling function of the lag. All of it must fit in the half second between two starts, so a stray's takeovers would soon reach the other start's epoch.

**Cost.** Nine bytes in a pre-vote. Two starts from one disk, with clocks that are 20 s behind its epoch, now collide once in 20 million, and not once in 70 billion. Starts within a tenth of a second by the clock already did once in 100,000.

**Tests.** The case of this name, `Epochs.KeepToTheLatest*` and `Epochs.LeapNoFurther*`. `host_rejects_the_era_after_a_restore` had set its scene by one wild clock, and now takes two.
