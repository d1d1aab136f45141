# One server's slow wall clock passed for a lead

Found by the tester of the core's fixes, a model; both forms came with [the floor's lead](lead-stays-with-one-server.md). A clock that had been a day slow, and was then mended,
put the next era a day ahead, or held it back for a day.

**Cause.** A frame's lead can rest on one clock: that of an old frame's holder, or of one anchor in two. It erased the other servers' sound estimates, and was waited for though they disagreed.

**Rule.** Where most servers have estimates of their own, those give the lead. One is erased only if most anchors showed a larger lead later, or its disk has provably missed frames.

**The opposite mistake,** found by the tester of the operator's tools, a model: within one epoch no estimate was erased, so two older disks outvoted a true lead (`older_disks_of_one_epoch_outvote_the_lead`).

An earlier form of this fix was held back for seed 655120256, which turned out to fail without it too.

**Cost.** A true lead that only a frame shows is outvoted by most servers' estimates. Not measured.

**Tests.** `one_mended_wall_clock_leads_the_era`, `one_slow_anchor_holds_back_the_era`; `Floors.OneSlowWallClockGivesNoLead`.
