# An unsaved change of regions cost hosts their region

A known issue of 0.6.0. A model's study of feature level 4 traced seven more seeds to it.

**How it showed.** The steerer's site was cut off during a change of regions, which was never saved. Its hosts refused reads in their region until the cut ended, though they reached that region's steerer.

**Cause.** Servers and hosts moved to the new region as soon as they held the change, and dropped the old region's time. The new region gets voters only once the change is saved.

**Fix.** Servers go by the regions of the last saved roster, and name those in their directories. The digest of anchors in each reply changes at the save, so hosts then ask again.
The study's trial changed the hosts instead. That would not have helped agents of 0.6.0, nor a host that starts during the cut.

**Cost.** A change of regions takes effect one save later. A server that restarts with an unsaved change doesn't know the last saved roster, and goes by the one that it holds.

**Tests.** `tests/sim/faults/scopes/unsaved-change-costs-hosts-their-region.toml`, `TrustedPart.MovesASite*` and `Responding.NamesAnotherRegion*`.
