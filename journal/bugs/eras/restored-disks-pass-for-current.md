# Restored disks passed for current ones, beside servers that knew better

Found by a tester of the time core, a model. Site b was cut off for 40 s while site a steered on. Then a's three servers came back on backups from before the cut. Reads were 3.5 ms out of order.

**Cause.** The election by the disks took the newest saved horizon, which was b's, for proof that steering had stopped there, and gave [the credit for a gap](../../credit-for-a-gap.md). That needs enough kept disks to meet
every majority, and any disk that wasn't empty counted. Yet b's servers knew of a save that a majority had made, and those three lacked it.

**Fix.** A server remembers what its disk held when it came back, until it has a seat again, and says so with its vote. A disk that came back without a save which any voter remembers counts as empty.
Its present register would not do, since it soon copies a newer one. The new field is one that 0.3.0 skips, so a server of that release counts as before.

**Cost.** No credit after such a restore. From nine servers up, also none if a bare majority had the last save and one of them stays silent.

**Tests.** The case `restored_disks_pass_for_current`, and `OldDisks.OnAMajorityAdmitThatDurablePayloadsMayBeLost`.
