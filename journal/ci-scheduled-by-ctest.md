# CI scheduled by ctest

**Problem.** CI took 64 minutes on 32 cores, and most cores were idle for 47. Two builds ran at a time, then thirteen
stages one after another, each with its own thread pool or none.

**Decision.** Every file to lint, test, planted bug, fuzzer and case is one check that says how many cores it needs.
`.ci/plan.py` lists them, and ctest runs them in three rounds: builds, work that a busy machine can't fail, and work in
real time. `./dev test` follows.

## What things cost

Measured on a 32-vCPU guest beside other work, at a load of 40 to 130. So the seconds of waiting are too long, if anything.

| work | CPU s | longest check |
| --- | --- | --- |
| builds: ASan; planted bugs; 0.4.0 and its package | 3,070; 1,470; 1,240 | |
| builds: release; TSan and fuzzers | 2,830, from an earlier run; about 2,600, not measured | |
| models | 290 | 121 CPU s |
| clang-tidy 22, 545 files | 4,960 | |
| 1,236 pure tests | 635 | 28 CPU s |
| the same under ASan: 8.6 times as much on a sample of 249 | about 5,500 | about 240 s |
| 198 pure commands that catch planted bugs | 520 | 212 CPU s |
| 781 tests in real time, which took 1,080 s | 380 | 110 s |
| the audit, which took 104 s | 95 | |
| 473 cases, which took 11,060 s | 2,090 | 242 s |
| eight small stages, which took 680 s | 680 | 232 s |

That predicts 6 minutes for the builds and 6 for the pure round, both bound by CPU. The round in real time reserves
about 15,000 core-seconds, or 8 minutes, and then the floods and any replays run alone. `./dev test` waits 2 minutes
for its longest test. The sum is about 23 minutes.

## What each change gains

| change | gain, worked out from the table |
| --- | --- |
| clang-tidy 22, which skips system headers: 9.1 CPU s a file, not 25 | 4.5 minutes |
| pure tests under ASan on 32 cores, not 8 | 8.5 |
| half a core for most cases, not two | 7 |
| the small stages side by side, not in turn | 10 |
| two cores for a test in real time, not four | 3 |
| eight cores for each of the two audits, not the machine | 2.5 |
| ccache | nothing when cold, since no two builds share flags; most of the builds when warm |

To see whether so few cores are enough, the cases ran ten at a time on four cores that compilers also used. 461 of 473
ended as expected. Five failed in the subject whose rule had just changed, three missed a folder, and four set no scene,
which in CI means a replay. The audit passed on those four cores. What this can't show is 64 cases sharing one disk.

## Options not taken

- **One queue, with busy work at idle priority beside the cases.** It would save about 5 minutes. But the kernel's
  autogroups share the CPU among sessions first, so `SCHED_IDLE` yields only within one, and any daemon that calls
  `setsid` leaves it. A false failure costs more than 5 minutes.
- **One run of ctest, with `DEPENDS` on the builds.** ctest reads its list at the start, and GoogleTest's tests are known
  only once they are built.
- **Including the sanitizers' folders as they are.** ctest sets properties by name, and the three builds have the same
  names. So the plan reads each folder's list as JSON, and adds a prefix.
- **Fixtures, so that a failed build skips its tests.** One file that doesn't compile would hide all other failures.
  Builds go on after an error instead, and a missing program fails only its own checks.

## What went wrong

- ctest reserves nothing for a large check. It starts whatever fits, so small checks starve it until they run out. The
  largest start first. That alone put the models behind six builds, so each build claims only an eighth of the cores.
- ctest waited for a process that a check had left behind, because it held the pipe. Checks write to files.
- I guessed that ASan would cost the pure tests four times their CPU time. At nearly nine times they outweigh the linter.
- The cases' runner refused to start if `open.toml` named a case that was gone. That hid every case within minutes.
- clang-tidy 22 has over 40 more checks. Eleven had findings, all matters of taste or false, and are off with their
  reasons. Three old checks had grown: two to C and one to pointers. They are held to what version 19 did. The analyzer
  had one new finding, a null pointer that only an empty loop could leave.

## After the first whole run

It shared the machine with other work, and at times the hypervisor took 37% of the CPU. With half a core for each case, `wall_step_on_two_sites_too_wide` ended 0.15 ms past its limit. The audit,
under ASan with eight cores, failed on widths. On a quiet machine the case was right four times of four, and the audit's release build passed. So a case now gets one core, those of wall steps two, and the audit runs alone again.

## It grew again

| commit | cold run on 32 cores | builds, s | pure, s | real time, s |
| --- | --- | --- | --- | --- |
| 25efe804 | 29.2 minutes | | | |
| 203686de | 40.0 minutes, and one case failed | 167 | 778 | 1,159 |

Own scopes brought simulated cuts of ten minutes and more, and ASan's tests came to 14,000 CPU s, of which the longest has 676. On `lopsided`, ASan takes 12.9 CPU s against the
release build's 1.6, and its profile is flat. No stacks for allocations gives 12.3 s, and a quarantine of 16 MB 11.8. Not looking for uses after a return gives 8.5, but drops a check. None was taken.

With brisk scopes the longest passed its 900 s on a busy machine. So sanitized tests now get twice that, and the long ones start first. A planted bug that a second rule has come to hide
is costly too: its search of 300 seeds held up one run for 23 minutes. Two such bugs now switch off both rules.
