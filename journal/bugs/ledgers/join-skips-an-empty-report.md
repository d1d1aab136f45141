# `order --join` proved a ledger of which one part was never checked

Found by a tester who began with only the manual, a model.
The manual's loop sends each hour's report to a file. If one hour's check is refused, that file is empty. `--join` passed
over it, said "The order is proved", and exited 0.

**Cause.** It asked for one report in all files together, not one in each.

**Fix.** A file with no report is refused by name.

The same tester found that the resolution's sentence spoke of all events under `--by after` and `--by file`. Five events
that each overlap the one they name got 4 ns, though the last was provably 6 ns before the first. The sentence now names the
pairs that were judged. Following chains of references would need the whole graph in memory.

**Tests.** `Audit.TheCommandJoinsOnlyWhatFitsTogether`, `Audit.TheResolutionSpeaksOnlyOfThePairsThatWereJudged`.
