# `recover` overlooked the hosts of a lost site

Found by the tester of the core, a model. `--no-host-survived` was accepted while those hosts could read.

Its cause, fix and cost are those of [hosts that never handed the time back](../handbacks/hosts-of-dead-site-never-hand-back.md).

**Test.** `tests/cases/recover/recover_overlooks_hosts_of_lost_site.py`.
