# A dump lost a promotion's gap

**Found by** a tester of the PostgreSQL extension, a model. A time gave [10, 20] on the primary, a refusal on the promoted
server, and [10] from that server's dump.

**Cause.** The gap is written at the clock's first use, and the dump came before.

**Fix.** [A gap stays open until a clock ends it](discard-without-clock-refuses-nothing.md). The dump's filter on
`spanclock.gaps` adds the gap that is still to be written, with no end.

**Tests.** The case `dump_after_promotion_loses_gap`, and `tests/postgres/replication_test.py`.
