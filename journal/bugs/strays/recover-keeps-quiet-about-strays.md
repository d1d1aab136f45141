# `recover` did not say that it would recover strays

Found by a tester of the last fixes to the commands and the chart, a model. While the cluster was silent, it asked only whether a stray's long gone peers were down. After a truthful yes, commands went to the stray for good.

**Cause.** The command knew that it heard strays, but its question did not depend on that.

**Fix.** It says so, and lists the latest members' addresses among what must be down. With no word to give to strays that steer, it exits 3.

**Cost.** None. `--yes` still answers for all that is listed, since a restore of old backups on new machines needs that.

**Test.** The case `recover_keeps_quiet_about_strays`.
