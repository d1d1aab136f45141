# Planted bugs outside the product

**Problem.** 88 branches on `planted("name")` lay inside the logic, for 80 bugs. A reader of `Store::promise` had to
work out which half of a condition was real. They were also compiled into the sanitized build, so ASan checked code
that no user runs.

| option | why, or why not |
| --- | --- |
| One patch for each bug, with a build each | A bug in `time/rates.h` rebuilds most of the tree, and a patch breaks when a line near it changes. Not built. |
| One patch that adds all the branches | One build, but it conflicts with nearly every change. Not built. |
| A mutation tool | It makes thousands of small mutants. Ours each remove one whole mechanism, and name the scenario that needs it. Not tried. |
| **Pairs of old and new text, with the switch only in the copy** | One build. The old text is an expression, matched within a folder and whatever its spacing. |

Renaming throughout `src/protocol/quorum` broke one edit, once the script that renamed the code also ran over the list.
Splitting `Campaign` into two files broke none. The check that all edits apply takes under a second, and is a test.
It doesn't compile them, so an edit whose new text names a renamed variable fails only in CI.

## Which scenarios catch them

We ran 20 bugs that had no simulator scenario against 101 scenario files, and against 100 swarm seeds if no file failed.

| outcome | bugs |
| --- | --- |
| a file fails, and is now listed | 11 |
| nothing fails, or only one seed; a story of agents or of real daemons catches it | `eras-intersected`, `host-jump-ignored`, `era-goes-back`, `stray-serves-hosts`, `restart-forgets-changes` |
| only a unit test catches it | `handbacks-unchecked`, `renewal-taken-for-saved`, `stale-oscillator`, `span-runs-backward` |

For `handbacks-unchecked` we also wrote scenarios in which every host's clocks jump while the servers reboot. The bug
changed nothing in them.

## One seed is not a catch

**Problem.** A regression was one seed that had once failed. Any change that draws one more random number, or sends one
more packet, plays another run from that seed. Such changes had left five scenarios passing with their bugs.

We played 40 pairs of bug and scenario with 41 seeds each. 18 failed on every seed or all but one, and 19 on some.
Three failed on none, and one of the 19 only on its own seed. Without a bug, every run passed.

| option | why, or why not |
| --- | --- |
| Find a new seed each time | It was what we did, and it lasts until the next change. |
| Play every scenario with many seeds in the tests | The rare catches need a hundred seeds, and ASan would play them all too. |
| **Play seeds in order until one fails with the bug** | Most stop at the first. Each seed played must also pass without the bug, so a failure has no other cause. |

Three of the rarest got longer or larger faults, found by changing their numbers at random and keeping what raised the rate:

| bug | change | seeds that catch it, before | after |
| --- | --- | --- | --- |
| `wrong-edge-kept` | the host drifts by 25,000 ppm, not 8,300 | 0 of 301 | 21 of 41 |
| `search-ends-unheard` | a server is deaf for 14 s, not 4.3 | 1 of 301 | 12 of 41 |
| `liar-unseats-a-site` | the liar drifts for 9.6 s, not 5.4, and a little more slowly | 4 of 301 | 5 of 41 |

## Surprises

- **The epoch ceiling had no test of its own.** Its bug also switched off the skipping of epochs, which would have hidden
  it. The ceiling matters by itself only if a recovery is won, the power fails before its first entry is saved, and the
  wall clocks are then reset. That is now a story.
- **A test that depends on a race catches its bug only sometimes.** `doubt-ends-at-the-reply` needs a signal to arrive
  within one round. It was missed once on a busy machine, and now gets ten tries.
