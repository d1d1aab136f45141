# CI in two lanes

**Problem.** A cold run took 55 to 71 minutes on 32 cores, and had refused four of the last eight submissions. A study put it at 67,000 CPU seconds, over half of them in
long simulations under ASan. [The three rounds](ci-scheduled-by-ctest.md) also left most cores idle while the real-time checks slept. And with 3,450 such checks, a rare stall of the machine fails
some check in most runs, so mending them one by one could not end the refusals.

**Decision.** Long simulations run under UBSan, and a sample of them under ASan. Pure work runs at idle priority beside the real-time checks. The runner measures stalls, and plays a check again
only if it was merely late while the machine stalled. [The manual](../docs/internals/ci.md) has the rules.

## What each step gains

These figures come from before [the first whole run](#the-first-whole-run). One cold run shared the 32 cores with other work, at a load of 50 to 170, had from a third to a half of them, and was stopped
before the linters and most pure tests. All CPU seconds here come from that busy machine, where the release build takes 4,670 against the 2,830 that we once measured.

| step | CPU s before | after | from |
| --- | --- | --- | --- |
| The 686 long simulations under UBSan, and a tenth under ASan | 30,500 | 5,100 and 3,600, and 1,870 for the build | their 3,390 s in the release build, times the study's 9 and 1.5 |
| No long simulations in the release build | 3,390 | 0 | measured |
| The analyzer only on changed files | 9,500 | 4,200 if none has changed | a sample: 17.6 s a file with it, 5.4 without, and 7.5 for a test |
| Precompiled headers in five builds | about 17,000 | 12,300 | the builds are measured, and the gain is from the samples below |
| Two lanes | the rounds ran in turn | no CPU, but the real-time checks no longer add their time | the cases and the release tests took 880 s, beside the builds |
| The audit and the floods not alone | about 6 minutes of an idle machine | none, unless one is played again | 104 s for each audit, and 90 s for one flood |

| what remains | CPU s |
| --- | --- |
| builds: release, ASan, two old releases, planted, UBSan, TSan, fuzzers | 4,670, 4,720, 3,660, 2,430, 1,870, 1,850, 1,470 |
| cases; real-time tests in three builds; `install`; other stages | 4,830; 2,800; 2,010; 690 |
| models, of which the longest takes 118 | about 650 |
| linters | 4,200 to 9,500, from the sample |
| pure tests and planted bugs | about 14,000, worked out |

That is 50,000 to 55,000, or 26 to 29 minutes of 32 such cores when cold. A warm ccache takes off the release builds, which are 4 minutes. The builds are now the largest part, so look there next.
`install` compiles the library several times, and 0.4.0 is built with its lab, which no check uses.

Only `install` and the two cases that play four hours took over 10 minutes in that run, and all three start first.

## The first whole run

It took **39 minutes, against the aim of 25,** on a fresh clone of 57b6c342 with a warm ccache. Of 9,318 checks, one failed: a case was missing from the README. None was played again.
A swarm at the lowest priority ran beside its last 12 minutes.

| | CPU s |
| --- | --- |
| builds: release, ASan, planted, TSan, fuzzers, UBSan | 4,750, 4,410, 2,960, 2,490, 2,070, 2,050 |
| linters | 9,620 |
| tests under ASan, UBSan and TSan | 8,430, 6,120, 910 |
| cases, planted bugs and `install` | 7,180, 2,220, 2,160 |
| all | 58,700 |

That is 31 minutes of 32 cores, so no schedule reaches the aim. The six builds are a third, and the release build got nothing from ccache. The analyzer saved little, since common headers had changed.
No check started in the first five minutes. The last four went to one planted check, `steering_test`'s `Seeds/Rule.*`, which is not in the table of costs and so started last.
Of 873 cases, 864 met a stall of 10 ms, from CI's own load. So in practice every late check would get its second try.

## Where the line for `long` is

CPU seconds of the 2,498 pure tests in the release build, on a busy machine, with each swarm seed as a test of its own:

| tests of up to | number | CPU s | under ASan, at nine times |
| --- | --- | --- | --- |
| 0.5 s | 1,541 | 146 | 1,300 |
| **1 s** | **1,795** | **331** | **3,000** |
| 2 s, as the study proposed | 2,100 | 787 | 7,100 |
| 40 s | 2,489 | 2,972 | 26,800 |
| any | 2,498 | 3,742 | 33,700 |

Two seconds would cost two more minutes, so the line is at one. The nine tests over 40 s would each hold up a run for 6 to 22 minutes under ASan, so they get it only with `--release`.
`steering` and `quorum` have 310 s of long tests between them, which pays for building their programs a second time. The other parts have 14 s, and stay under ASan.

The label comes from the table of measurements, since a list by hand would rot. A new scenario may take minutes, so it counts as long until it is measured.
The other choice was to let each run time its own simulations under UBSan first. That needs no table, but `./dev check` needs one anyway.

We did not check which lines only long tests reach, as the study suggested. UBSan with the library's assertions still sees overflows and bad indexes there. A use after free in such a line can wait for the sample, or for `--release`.

## The scheduler

The study's patch ran two ctests side by side after the builds. We wrote a scheduler of 200 lines instead, because ctest reads its list once, at the start. So no case could start before the last build had ended.
It also counts only whole cores, starves a large check, and doesn't say when a test ran, which the rule on stalls needs.

We had rejected idle priority before, because Linux shares the CPU among sessions first. That matters only for a process that calls `setsid`, as PostgreSQL's backends do, and such a process still gets a session's full share.
The study suggested turning that sharing off, but it is a setting of the whole machine.

To see how much the checks can bear, we played them 25 or 8 at a time on 7 cores, with the machine's load between 80 and 150. Almost every case met a stall of over 10 ms, and the longest was 0.8 s.

| checks | played | set no scene | failed |
| --- | --- | --- | --- |
| cases | 841 | 12 | 2: a compile that ran out of time, and `site_far_from_cluster_time`, which could not yet prove a true order |
| real-time tests, release build | 979 | | 0 |
| the same under ASan | 979 | | 0, but for a broken link in the manual |
| the audit, which used to run alone | 4 | | 0 |
| `flood_onset`, likewise | 2 | 0 | 0 |

So the audit now shares the machine, and the floods share it with pure work.

A check's CPU time counts only processes that were waited for. Daemons that die with their namespace are missed, so those cases reserve the least, half a core.

## Late, or wrong

The status for lateness is 75, not 3, because a shell stage passes on the status of whatever failed in it, and `spanclock` itself exits 3.
A model read each case's verdict and marked those that compare a width or a short time with a limit. Anything else counts as wrong, such as a host that never reads at all.

The runner doesn't know which moments a check was judging, so it asks only for a stall of 10 ms at some time during the check. That is the shortest that has [failed a case](checks-that-failed-now-and-then.md).
The second try is the real guard: it has the machine to itself, and must pass. Ten cases still ask about stalls in the exact period that they judge, and now read the runner's log.

The old watch used a thread for each core, and Python's threads wait for each other. It now uses processes. It also times an fsync, since builds now write gigabytes beside the cases.

The whole run found three flaws of ours. Two cases crashed on a `status` that no server had answered in time, which the kit now counts as lateness. The test for one planted bug needs a race, and caught it in 15 runs of 20,
so real-time tests now get 20 tries. And clang-tidy obeys `-Werror` only without its analyzer, so files that skipped the analyzer failed on a warning in libstdc++.

Every case in that run met a stall of 10 ms. So on so busy a machine the threshold filters nothing. We have not measured how often it does on a quiet one.

## The builds

CPU seconds for the same files, on a busy machine:

| sample | compiler | plain | with precompiled headers |
| --- | --- | --- | --- |
| 10 files | g++ `-O3` | 67 | |
| | g++ `-O1` | 65 | |
| | clang `-O1` | 76 | 60 |
| 14 files | clang `-O1`, ASan and UBSan | 97 | 67 |
| two test programs' own files | g++ `-O1` | 53 | 44, with making the header |

[An earlier trial](ci-on-two-cores.md) found little gain in precompiled headers. This one lets clang instantiate templates in the header too. The extra builds now use them, and give up ccache, which gains nothing when cold
and could hand one checkout a header that names another's files.

We guessed that the planted build could take most objects from the release build through ccache. It can't, because the planted bugs edit 20 headers, some of which nearly every file includes.
