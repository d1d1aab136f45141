# `recover --down-for` removed servers and didn't say so

A tester of the recovery, a model, found it. With two of three servers lost, the command that `status` named removed them, found no site to
take the time from, and ended with "not confirmed in time". Nobody was told to empty the removed servers' folders, and their files from `init` stayed in place.

**Cause.** Only a command that succeeded looked at the outcome.

**Fix.** One that fails looks too. It puts those files aside, and names the removed servers and what the cluster waits for. It still takes its whole timeout and exits 3.

**Tests.** `tests/cases/recover/failed_word_hides_removal.py`.
