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

Renaming throughout `src/quorum` broke one edit, once the script that renamed the code also ran over the list.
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

## Surprises

- **The epoch ceiling had no test of its own.** Its bug also switched off the skipping of epochs, which would have hidden
  it. The ceiling matters by itself only if a recovery is won, the power fails before its first entry is saved, and the
  wall clocks are then reset. That is now a story.
- **A test that depends on a race catches its bug only sometimes.** `doubt-ends-at-the-reply` needs a signal to arrive
  within one round. It was missed once on a busy machine, and now gets ten tries.
