# An independent check of trails, brisk scopes and the bindings' writers

Someone who wrote none of them read these changes for wrong answers, and tried what looked likely. The machine was busy throughout.

## What was found

Both wrong answers lay where a change met a rule that rested on what it changed. Neither came from a random run.

- [`--trust-hosts` took the time of hosts that were off](bugs/recover/trust-hosts-counts-hosts-that-are-off.md), once votes outlasted a count.
- [A brisk scope's new era began below its last](bugs/scopes/lead-of-a-brisk-scope.md), once holds could shrink.

## What was tried

| what | how | result |
| --- | --- | --- |
| trails and brisk scopes | 400 simulated runs of 10 s, half at level 3 and half at 4. Links of 1 µs leave errors little width to hide in. A liar jumps by 15 µs to 50 ms or drifts. Hosts freeze, sleep, restart and have wall steps. Steerers and anchors stop, and requests are replayed | no failure in 58 million reads |
| whether those runs can fail | 100 of them, with hosts that follow one server's trail | 30 failed, 24 of them on a wrong span |
| the library of 0.4.0 | it and the new one read the same pages, while one agent went back to 0.4.0 and forward again | 127,548 reads, none out of order, and none refused by the old one |

The simulator sends no follow-ups, so those runs say nothing of them.

## What was only read

| suspicion | why it is no defect |
| --- | --- |
| a shorter hold makes the check forget an earlier pin's | holds are allowed for up to the horizon, which never falls |
| a course is kept across a wall step | its upper edge never rises faster than the rate by which the step is covered |
| a host unpacks a trail by other rates than the server packed it | its rates are the loosest of its eras, which only widens |
| a transmit stamp is put to an earlier reply | stamps are matched by content, and follow-ups by the reply's MAC |
| a leased reply ages its trail | it carries none |
| an era is renumbered after lost frames | a blind allowance always has `lost_until`, which bars that |
| `read_all` serves a stale scope | each write raises the sum of the generations, and the label lies under the lines' lock |
| Java's watermark skips a lane that is being filled | the lane's lock is taken before the floor is loaded, and the floor is raised before the lock is looked at |
| Go's or Python's writer | Go keeps the library's order of floor and lock. Python calls the library, and converts its arguments before it checks for a close |

Feeds, PostgreSQL and ids were not run. Outside the agent and the library's reader, a search found no code that ages a slot by itself.

## The case `earlier_windows_are_lost`

With 30 runs on three cores, 11 of the 29 that set their scene failed, all on the first stamp. The first guess, the change to
scopes in `doubtful`, was wrong. A jump is dated by the last exchange that was as quick as the agent's bound, as in 0.4.0. On a
jittery path that was up to 5.6 s earlier. The case stamped 1.1 s before the jump, and failed in exactly those runs whose window
began before that stamp. `order` was right to prove nothing.

The case now restarts the agent after that stamp, so that no window can reach it. Its checks are the same. All 27 of 30 runs that set
their scene passed. Under that load the two windows merge in about a quarter of the runs, which then test less.
