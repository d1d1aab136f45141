# Fitting CI into two cores

**Problem.** CI has 90 minutes on two cores, or 10,800 CPU seconds. The first plan had five builds
(release, ASan, TSan, fuzzing, planted bugs) and clang-tidy on some 300 files. A first lint took
23 s a file and a first ASan build 8 s a file, so those two alone would have used nearly all of it.
All figures here are CPU time on a busy 32-vCPU guest.

| what cost the time | measured | what was done |
| --- | --- | --- |
| The static analyzer's deep mode | one file: 38 s deep, 18 s shallow, 14 s without | Shallow mode, and none on tests |
| clang-tidy 19's checks walk the system headers | 12 s a file, of which parsing is 2.3 s | 28 checks are off: those that are costly there and also covered by the compiler, about spelling, or of no use here. All files: 2,045 s |
| Header-only fmt compiles its formatter in each file | src/platform/os/udp.cc: 4.7 s against 1.6 s with g++, 7.1 s against 2.3 s under ASan | It is compiled once. Debian has no static libfmt for the agent to link |
| A build for planted bugs | not measured | The ASan build has them, switched off unless asked for |
| TSan on code with no threads | not measured | It builds and runs only the parts that use threads |

Tried and dropped:
- clang-tidy 22 skips system headers, and took 1,100 s with every check on. The project's linter is
  version 19, so it was taken out again.
- Precompiled headers gained between nothing and 1.2 s a file in five samples, and lost in two of ten
  trials. That doesn't pay for matching flags across targets.
- `-O0` halves a sanitized compile, but was not run: real-time tests would have little speed to spare.

The large stages, in two runs with more and with less competition for the cores:

| stage | CPU seconds |
| --- | --- |
| lint | 2,045 and 2,764 |
| release build | 1,089 and 1,457 |
| ASan build | 1,378 and 1,726 |
| TSan build | 621 and 1,009 |
| fuzzing, with its build | 252 and 314 |

With about 15 minutes of tests that run one at a time, that suggests 60 to 80 minutes on two cores.
Held to two vCPUs with a cold cache, beside other work, commit 8f9040d took 71 minutes: lint 18, the three
builds 25, and the tests under ASan 11. Commit 52db4d3, with 126 more tests and a busier machine, took 82.
That leaves little room: lint is the first place to look.
It is an estimate: the whole has not been run on such a machine.

CI later got 32 cores, and the 28 checks and the analyzer's deep mode came back. With `misc-const-correctness`, which we
had thought would flag every short-lived local, those checks had 13 findings in 419 files. Five of its eight were false.
[Planted bugs](planted-bugs.md) got a build of their own.

## What fuzzing found

Two faults in toml++ 3.3, both within a minute: a table header such as `[=` broke an assertion that
clang's release builds turn into an assumption, and a letter such as `é` outside a string reached
`__builtin_unreachable`. src/platform/config/table.cc steers round both.

Random bytes behind a valid signature rarely decode, so the packet fuzzer instead runs a small
cluster and alters its real packets, disks and notes, then signs them again. It manages only about
150 inputs a second. In 45,000 it found one overflow, from a frame whose refusal limit was 135 years.
