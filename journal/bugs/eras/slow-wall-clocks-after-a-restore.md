# A restore went by the servers' wall clocks alone

Known as K23, and shown by the tester of suspected bugs in the core, a model. With yesterday's backup, clocks 10 s slow and `--no-host-survived`, stamps went back 6 s. Every host's clock was right.

**Cause.** Eras that keep the date gave up the margin that a lead had been, and nothing took its place.

**Rule.** Hosts without time, and `recover`, tell their wall clocks. An era [waits for as long as the servers' are behind those](../../the-floor-of-an-era.md).
The plain word counts only beside such a clock. `--trust-wall-clocks` is again refused on disks that `admin.toml.seen` shows to have missed an era (K135).

**Cost.** Where most hosts' clocks are fast, the wait is longer by as much, unless the operator vouches for the servers'.

**Tests.** `slow_wall_clocks_after_a_restore`, `trust_wall_clocks_on_init_disks`; the table in tests/recovery/decision_test.cc.

**Two gaps in the first fix,** found by its tester, a model:

- `one_slow_wall_clock_shortens_the_lead`: only the restored server was slow, so the furthest wall clock looked right, but the slow one carried the lead. Stamps went back 35 s.
  The date itself is now compared too, with the other clocks plus the lead.
- `two_hosts_cannot_show_slow_wall_clocks`: fewer than three hosts could only double the wait, so clocks an hour slow outlasted it. That limit lets a cluster come back by itself, so it
  no longer applies once a word is given. With no word and under three hosts, it stays.
