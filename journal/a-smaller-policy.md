# A smaller policy

## The problem

The policy grew a rule for each width that we chased, and we no longer knew which rules still earned their lines. So
we switched each off in turn, and played the 120 files in `tests/sim/`, 100 seeds that had once failed, and the policy's tests.

| switched off | what changed | outcome |
| --- | --- | --- |
| An anchor with slow links is fitted around its peers | nothing | Removed. Such an anchor now shares its extra round trip with the others, as a far site does. |
| One or two hosts give a narrower scope its time, as far as the cluster's time bears out their clocks | nothing failed, nor did 4,000 fresh seeds | Removed, and put back. In the next 8,000, one scope lost its rows with the disks, and one of its three hosts had jumped. It then waited 17 minutes. |
| Old rows stand in for a span after lost frames | 3 of the 100 failed | kept |
| A strained anchor is left out | a liar cost the others 0.7 ms | kept |
| A site's skew is kept while another is absent | the return cost 0.37 ms | kept |
| A counter that runs ahead gets no pin | one file went from 3.9 to 11.6 ms | kept |
| The origin ignores a site's worst limit | 11 files were wider and 3 narrower | kept |

## Placing the centers

Karp's method and a pass of Floyd-Warshall found the best centers exactly, in 41 lines. Osborne's balancing moves
each center in turn to where it lacks as much room above as below. We already had that step, for the sites that are not
favoured. In a model with 400 random geographies of three to eight sites, and lopsided links:

| sweeps | widest band, over the optimum: mean | worst |
| --- | --- | --- |
| 0, which takes links for symmetric | 7.0% | 22% |
| 2 | 0.05% | 1.1% |
| 4 | 0.001% | 0.18% |
| **8** | 0.000% | 0.000% |

## A test that passed by luck

That change failed one of the four seeds of `ASiteThatReturnsWidensNoOther`, by 24 µs. Before we blamed it, we gave the
old code 16 seeds, and it failed three, by up to 200 µs.

While a site was absent, the origin went to the middle of what the limits allow. We had thought of that as standing
still. But the limits are loose and lopsided about the last pins, so time ran toward their middle, and kept pace with the
slowest counters for 12 s. That is 200 ppm from the fastest, and an absent anchor can follow only 150. Time now runs
midway between the fastest counter and the slowest. In 32 seeds, no site gains more than 37 µs.
