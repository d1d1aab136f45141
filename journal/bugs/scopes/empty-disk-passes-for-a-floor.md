# An empty or missing disk passed for a floor of zero

Three testers found it apart, by reading the code. All were models. A fourth made a trial of the rule, and a fifth found six holes in that.

**How it showed.** A site or region ran on in a cut while slow wall clocks began an era. It then lost power, and a quorum answered that had emptied disks, or had been off. Its stamps went back by 30 to 56 s.
After a true `recover --region` for voters that were gone, they went back by 26 s.

**Cause.** Without a sight of the scope in this era, the highest floor of any quorum was taken as a bound. Nothing marked a floor as incomplete.

**Fix.** A floor is whole or unknown, and only a quorum of whole floors counts, together with the date. Otherwise the scope waits for `recover --site NAME --not-before TIME`. [The design](../../whole-floors.md) has the options.

**Cost.** An operator's word, where a scope's disks are lost across a new era. 43 s of waiting for each day of absence before a new era.

**Wrong guesses.** The trial needed a word after an upgrade in an outage, for a region made during the wait for an era, and for a site that had lost only its outsider.
Its attacker proposed to void no floors if the voters that `recover` leaves are a quorum of the old list. That is not safe: a quorum of the rest need be no quorum of the list. `spec/floors.pml` finds that as `QUORUM_OF_THE_REST_IS_ENOUGH`.

**Tests.** `WholeFloors.*`, `Closing.*`, `LostFloors.*`, `tests/cases/scopes/emptied_site_waits_for_a_named_time.py`, two cases in `tests/cases/upgrades` that need no word, and in `tests/sim/faults/scopes`:
`one-emptied-disk-beside-a-stale-one`, `stale-voters-answer-for-a-lost-site`, `lost-region-is-moved-by-a-true-word`, `old-disks-hide-what-a-site-gained`, `given-up-outsider-costs-no-word` and `region-is-made-during-the-wait-for-an-era`.

**What is left.** A backup that is restored after slow wall clocks began an era: `tests/cases/assumptions/site-is-restored-after-an-era-by-slow-wall-clocks.toml`. The servers see the same as if the site had been off since that backup.
