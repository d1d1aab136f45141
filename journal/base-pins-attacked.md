# Attacking base pins

A model that had written none of it read step 1 of [base spans and leases](../spec/leases.md), tried to break it in the simulator, and wrote its tests.

## What broke

We found no wrong order within rules 1 to 8. Two faults were ways around what those take for granted, and one refused reads.

- [A cluster at level 4 could be raised to level 5](bugs/scopes/level-4-raised-to-base-pins.md): 37 ms out of order.
- [A restored cluster chose another outsider](bugs/scopes/restored-cluster-chooses-another-outsider.md), which gave a region two steerers.
- [Long holds beside a low refusal limit](bugs/scopes/long-holds-leave-scopes-no-time.md) left every site with no time.

## Power cuts beside unheard hosts

`tests/sim/power_cuts_test.cc` draws a site that strays in a cut and then loses power, while two of its hosts survive unheard. In two draws of five all servers reboot with it, unless the disks are empty.
Each cell has 500 seeds. It counts the runs that failed, and in brackets those in which two reads were out of order. In the others the simulator saw no time that passes through all spans.

| disks | as built | pins ignore their permits | a resume has no padding |
| --- | --- | --- | --- |
| kept | 0 | 75 (17) | 110 (19) |
| old | 0 | 75 (17) | 110 (20) |
| empty | 0 | 108 (43) | 134 (30) |
| from `init` | 0 | 73 (20) | 108 (21) |

The site's scopes had their time again at the end of every run. CI plays eight seeds for each kind of disk, in 16 s of CPU.

Other draws, which we didn't keep, had true words of `--down-for` before and after a resume, new eras at refusal limits of 1 to 20 ms with holds of up to 6 s, changes of region, and flapping cuts.
Steerers were killed, paused and cut off meanwhile, some beside a liar. Over 500 runs had no wrong answer, and 36 or more of them began an era.

## Rules that only unit tests show to matter

With each of these bugs planted, 16 draws of the kind that seemed likeliest stayed in order. Few of those for the first row began an era. The reasons are argued, and not measured.

| bug | why a simulation is unlikely to show it |
| --- | --- |
| a permit never lapses; the wait for an era leaves the permit out | A base pin is at most the grant narrower than the cluster's span, so the two can be read for almost the same time. The permit's length counts only where the grant is large beside that span. |
| a birth after a gap; a tie before permits have lapsed | A connected scope leans toward the wider time, and one in a cut soon widens with it. So real pins use little of what their permits allow, and an outage of seconds loosens them by more. |
| a permit from an uncommitted frame | It takes a frame that changes a grant or gives a birth, and is then lost. |
| lost pins are taken to hold for no time | They are wrong only by the drift over one hold. |

Credit on top of a resume showed in 1 draw of 40, in which only the site was down while the cluster's time slewed away.
Leases will let scopes stray further, so these rules should be tried again then.

## Wrong guesses

- We expected trouble from `--down-for`, since a site steers for 10 s after the cluster has stopped. But the word counts from when the last server stopped, and a voter that still runs tells of those frames.
- We expected replies without `own_scopes` to share one basis among all scopes. Each scope has its own, in replies and in hand-backs.
- A slew of 0 is no case: settings need a slew above the oscillators' bound.
- Our first scenario for the outsider had 11 servers. Going on by the disks takes seven eighths of them, so the three that are cut off need a cluster of 24. For the same reason most of our first draws of new eras began none.
