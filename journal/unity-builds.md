# Unity builds

**Problem.** A cold run of CI took 38 minutes, against an aim of 25. [A third of its CPU](ci-in-two-lanes.md#the-first-whole-run) went to builds, which compile the same 700 sources up to six times.
In twelve files under ASan, with precompiled headers, 63% of the compiler's time was in optimizing and generating code. The costliest templates were `std::vector`, `std::map`, `std::variant` and our encoder, which most files instantiate anew.

**Decision.** All builds but the release build compile up to twelve sources as one. The release build stays as a user's is. So it still finds a missing `#include`, suits ccache, and gives clang-tidy each file's command.

## The gain

CPU seconds of a cold build, on 32 busy cores:

| build | a source at a time | unity |
| --- | --- | --- |
| 0.4.0 and 0.6.0 | 3,080 | 1,270 |
| ASan | 4,410 | 2,690 |
| planted | 2,960 | 1,740 |
| TSan | 2,490 | 970 |
| fuzzers | 2,070 | 930 |
| UBSan | 2,050 | 750 |
| all | 17,060 | 8,350 |

Each was measured once. Only the first row compares the same sources on one day. The others' first column is from the first whole run, when the tree was smaller.
The ASan and planted builds were measured with the first rule below, and include building two targets again. That is a gain of 4.5 minutes of 32 cores.
In a run of CI an hour later, with leases added and a load of 50 to 130, the ASan build took 3,290 and the UBSan build 1,120. So on such a machine the gain may be nearer 3 minutes. No whole run has been timed yet.

Forty-five scenarios gave the same digests in the release build, the planted build by GCC and the ASan build by clang.

## Which sources may share a file

With all of a target's sources in one file, 17 of 69 targets failed to compile, mostly over a constant such as `kEra` in two unnamed namespaces. Renaming those would have worked until the next one.
A clash that compiles is worse: a private name in an inner namespace hides an outer one from all later sources. Long simulations run only under UBSan, so they could then test other code than we ship.

| rule | groups | sources in them, of 743 | targets that failed to compile |
| --- | --- | --- | --- |
| No source follows one with a private name that it mentions. | 105 | 660 | 2 |
| Nor one whose headers bring in a type or constant that it mentions. | 115 | 640 | 1 |

The last was a fault of ours. `lab/machines/hosts.h` said `Path`, which means a file's path or a network's, by the order of the includes. It now spells the type out.
So the rule is not a proof. It reads declarations by their layout, and doesn't see a header's overloads or the order of two headers. That is why the digests were compared.

The linker takes a whole group or none. Two test programs then failed to link, because the command's library used two functions that its `main.cc` defined. They have moved.
Neither kind of failure should refuse a change whose sources are each right, so a target with a failed group is built again without groups.

## Stale costs

Tests that `tests/costs.tsv` calls quick all run under ASan. Since each site got its own steerer, the 743 quick ones that it lists took 428 s in the release build, where it said 309.
Those that now take over a second had 144 s of that. With new rows they count as long. At ASan's factor of nine that should save about 1,000 s, which is worked out and not measured.

## A planted bug that played the whole swarm

`servers-cover-every-host` played 300 seeds without its bug, as the swarm's own tests do, and then 300 with it. The first half alone passed 717 CPU s, and ran into its timeout on a busy machine.
Of seeds 1 to 120, three show the bug: 66, 70 and 79. It now names the last, and tries the 300 one at a time only if that fails to show it. The other 331 pure checks of planted bugs took 840 s together, so no other needed a seed.

## What gained too little

| idea | result |
| --- | --- |
| A precompiled header for clang-tidy | Nine files took 51 s without the analyzer, and 60 s before. That would be some 600 s in all, for a second set of flags to keep in step. |
| Switching off clang-tidy's slowest checks | Parsing alone took 40 s of 54, and no check took over 3. The analyzer added 150 s to the six files that it sees. |
| Hot spots in the simulator | It has none. In 14 seeds of the swarm the top function is `malloc`, with 3.6%, and the top one of ours has 2.5%. Those seeds now take 24 s, where the table said 11. |
| Shorter stacks for ASan's allocations | Recording them is 12% of a simulation under ASan. But reports would no longer say where memory was freed. Not tried further. |

What is left is mostly the analyzer, the simulations themselves, and the release build, of which the tests are over half.
