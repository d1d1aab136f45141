# Judging leases

Leases let a site's time step, its reads leap in width, and its scope refuse after a power cut. The judges forbade all three, and excused what leases mend.
Whoever wrote these checks wrote none of the product. All of them are models.

## A time that may step

| option | why not |
| --- | --- |
| Check only order in a site or region | It misses a span that is wrong while nobody else reads. |
| Begin the rate check anew whenever `unbroken_since` rises | A product that raised it in each frame would pass anything, and base spans would go unchecked across a resume. |
| **Let a span disown only leased ones** | Chosen. |

The rate check is pairwise, so it keeps one corridor for an era's base spans, and one for the leased spans of each `unbroken_since`. A span may leave a leased corridor only if
it declares a break above all of that corridor's lower edges, and the corridor's lowest upper edge has aged past its latest expiry. So a resume without its wait fails even if no host survived.
A host's base span is checked while its leased one is read, and no read may pass its expiry.

A width may leap only in a site or region, once between two syncs, after 5 s of drift, and only to what a span from before the first fault would have.
That found the first bug: leases also come for a moment after a restart, and hosts leapt by 5 to 300 µs as those ended, in 32 of 400 seeds.

## What a lapse may cost

That excuse was too broad: it asked for 5 s of drift, which any span over 1.75 ms has, so a wide region could leap at every sync. It was also wrong once. At seed 63000235 a region was leased before the first fault,
with a base span 115 µs wider, and its hosts later fell back on just that span. The judge had taken their calm reads for base spans.

The simulator now shows the judge the expiry and the base span beside each leased read. A leap needs all that it did, with the calm bound taken from the base span, and also these:

- the last read was leased, and this one is not;
- that lease has reached the notice before its expiry, and has excused no leap before;
- the read is no wider than that base span has become.

Real processes can't see a lease, so they keep the old excuse, but only once in 5 s. `tests/record/cuts.py` has its own, which is unchanged.

## What the leeway lost and gained

Three known widths are gone: `cut-off-scope`, `cut-off-scope-lost` and `longer-route`. So is the excuse of a countdown in `status`, since the product could name any wait.
An outage shorter than the lease now allows only its own drift, and not the cut's. A resume is held to four widths of the wider scope after any crashes and cuts, where that was so only for a run's first fault.

The one new excuse is the 15 s of a scope that has [lost its time](../docs/internals/simulator.md#leeway). Besides a power cut, it covers a new era of the cluster, and a region that is made again or after a gap.
It counts from the last fault of the scope's voters. I first counted it from 3 s before the leeway saw a quorum, which gave a redrawn region only 12 s.

Two things are looser. If a scope's servers reboot for long while its hosts run, the leeway allows the drift, where it allowed four widths. `servers-reboot` still limits that.
And outside the leeway, a cut-off scope is bound by two thirds of its votes, as the product counts them, and not by a majority.

## Unheard survivors

`PowerCutsInACut` ports the trial's runs. Each was played with `SPANCLOCK_SEEDS`, before the last mends of the hosts' code.

| runs | out of order |
| --- | --- |
| kept, old and empty disks | 0 of 500 each, and all resumed |
| old disks, pins not leased | 6 of 50 |
| old disks, no wait | 20 of 50 |
| far ahead, and the wait ignores what the cut gained | 3 of 8 |

Only long cuts in which the site falls behind show the missing lease, so `unheard-hosts-outlive-a-long-cut` plays one for both planted bugs.

## Fifteen minutes on real processes

`CUT_S=900 tests/record/cuts.py 5 10 FOLDER` cut a region off for 910 s, with 150 faults inside, and ended with a power cut. Cluster time was refused nearly throughout.
It judged 19.3 million reads in the site and region, 287,771 commit waits, 170,379 watermarks, 62,473 remote reads, 155 takeovers and 45 doubtful windows. None broke a promise.
`status` did not yet list the scopes that go on. `tests/record` could not start at all before, since its `check.py` hid another of that name.

## Tests of level 4

All are now tests of the default, with the same faults and checks of order. These limits changed, each for the wait before a resume.

| scenario or case | was | is |
| --- | --- | --- |
| `site-vouched-for-after-losing-power`, `even-site-vouched-for-after-losing-power` | 1.5 ms at 41 and 45 s | at 55 s, and 3 ms from 15 s after the return |
| `one-host-vouched-for` | 2 ms at 10 s | at 21 s |
| `dead-voters-replaced` | 1.5 ms at 16 s | at 30 s |
| `region-moves-in-a-cut` | 15 ms at 40 s | at 46 s |
| `servers-replaced-in-a-cut` | 1.5 ms at 50 s | at 62 s. It has 12 ms until it resumes |
| `birth-tie-in-the-wrong-era` | 8 ms in every region | in the new region |
| `region-returns-in-a-lower-era` | 5 ms in the region | from 15 s after it returns |
| `site-that-reboots-in-a-cut-refuses` | open | passes by the 15 s, and plays until 38 s |
| `PowerCuts` | reads 4 to 6 s after the return | 16 to 18 s |
| `pause_puts_scopes_era_ahead_of_date` | reads within 15 s | 20 s |
| `harmed_in_a_cut`, `site_far_from_cluster_time`, `site_era_ignores_the_hosts_frames`, `cuts.py` | an era inside the cut | reads after the heal. The second no longer puts its site far from cluster time |
| `cut_off_site_goes_on` | 0.6.0's agent stays narrow | it must be refused |

`scopes/site-cut-off` was a twin of `site-cut-off-for-ten-minutes`, which took its limits. One test of the lab had the site widen, and is gone.
The swarm had 300 seeds at level 3 and 400 at level 4. It now has 400, with the draws of both, and with new eras during a cut.
