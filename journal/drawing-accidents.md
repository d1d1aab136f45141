# What the swarm could not see

## The problem

100,000 seeds passed, and yet ordinary accidents put reads an hour out of order, a recovery took 700 s,
and real networks broke the 5 ms promise. So we looked for what the lab was blind to.

| blind spot | how it showed | now |
| --- | --- | --- |
| The judge counted servers that `recover` had given up, so no host was healthy again | 109 ms passed a limit of 5 | The director drops them when the command is run, or is told who is left |
| Applications read on machines that were off | | `powered` |
| The leeway called a cluster hindered for as long as those servers stayed members | 700 s of recovery were reported as 0.1 | The same change. Survivors that meet every majority get nothing |
| The leeway began the wait for an era anew at each restart, and a second wait straight after the first | A run whose wait took 25 s in place of 17 passed, with no frame due for 34 s | One wait, which only a reboot or a lost disk begins again |
| The leeway added up the losses of several sites | Over 180 ms of excuse, for a round trip of 60 | It takes the largest |
| Once any server had lied, no server's span was checked | | Only the liar's are left out |
| The tightest limit on width was whole milliseconds | A one-site cluster could be ten times too wide | Calm stretches |
| No accident was drawn but a blackout | | `lab/sim/draft_accidents.cc` |

## Judging hosts after `recover`

1. **Follow the roster that the product commits.** A `recover` that is slow, or does nothing, then excuses
   itself. That was a real case: one said "done" under a steerer that had lost its majority.
2. **Work it out from the faults alone.** That is wrong when the absent servers are only cut off, and the
   command is rightly refused.
3. **Both,** which is what we built. If all the absent are down, they are no members from the moment the
   command is run, so its own duration counts as recovery. Otherwise the product's roster decides.

## One liar in a site

"One" is meant over the time for which a span stays readable, which is longer than any run. The draft
can't know which server a target will hit, so two draws of `servers:1@a` could make two liars. We added the
target `liar@SITE`, which sticks to one server. It also keeps a shrunk scenario inside the fault model.

Our first draws with two running servers failed 7 of 2,000 seeds, and none was the product's fault. Two
servers never learn which of them lied, so a later episode that stopped the sound one left the liar
alone. A wild host beside such a pair was a second fault. And the rate check held a sound server against
a span that the liar had served *before* it lied, though no host could have rested on that one alone.

## Calm stretches

The width that a network allows is worked out from the scenario, with none of the product's arithmetic
([the parts](../docs/internals/simulator.md#calm-stretches)). We judge the p90, since one lost packet doubles a
host's drift and up to 6% of exchanges are lost. Seeds beyond twice that width:

| product | scopes read | seeds | too wide |
| --- | --- | --- | --- |
| one anchor to a site | cluster | 2,000 | 47, up to 37 times, many in the first seconds after the start |
| three anchors to a site | cluster | 2,000 | 2 |
| the same, with the new agent | all | 2,500 | 78 |
| with the fixes below, and the model's | all | 3,000 | 2 |

About one seed in a thousand still fails it, nearly always after a server lost its clock and came back
a fraction of a millisecond wider than its peers. We thought of judging no stretch after such a loss,
which would have passed them all. But that is where the check found most, so we name only what masking
forces: a liar's row holds pins apart until it is caught, and a lone survivor's word proves nothing.
The largest kind that it found was one liar "disproving" a true floor, which widened every site for good.

Of the 78, some were the model's: a scope that has lost its own servers and hosts can only start again
from the cluster's width. We took a scope that went wide when one of two servers rebooted for the product's
fault. Its cure, taking the other's word, gave a span that was 3.75 ms wrong under a liar, and was removed.
Hosts that stayed away for seconds after their site's only member came back were a real fault.

## Does a draw bite?

The wild steerer in the wait for an era passed 8,000 seeds on code that we knew to be wrong. Only two
seeds had all that it takes: a low refusal limit, hosts that survive, and a majority without them. So a
fifth of the seeds are now prone to accidents, in their shape as well. Then 2 of 4,000 failed. Before
trusting a new draw, run it against the bug that it is for.

Draws that the product could not pass yet were kept behind an environment variable until their fix came.
They found more wrong answers: a false `--no-host-survived` that was taken on the disks from `init`; a
disproved floor that was used again by a new anchor and by a new steerer; credit for a gap that old
disks made up; and a wild host that stopped syncing when all wall clocks stepped.

## Files that guard nothing

A shrunk seed depends on the order of every random draw, so it stops provoking its bug when the product
changes. We played all 62 files under each planted bug, and those that caught one under five more seeds. 18
catch the bug of the mechanism that they are about, and stay in `tests/sim/regressions/`. The others
lost their mechanism with the single anchor, or guard one that has no planted bug, or no longer provoke
it. They still pass, as stories in `tests/sim/faults/`.
