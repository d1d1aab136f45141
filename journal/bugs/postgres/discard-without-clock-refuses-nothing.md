# A discard without a clock refused nothing

**Found by** a tester of the PostgreSQL extension, a model. On a restored database whose agent was down, a partition was
dropped in the manual's way. A snapshot that had given [10, 20] gave [20].

**Cause.** The gap's end was guessed from the closed mark, which a dump doesn't keep.

**Fix.** A gap stays open until a clock ends it. Without one it ends at infinity, and the clock's next use shortens it.

**What failed.** The highest stamp is too low an end, since snapshots lie above it.

**Cost.** All times until that use are refused.

**Tests.** The case `discard_without_clock_refuses_nothing`, and `tests/postgres/ddl_test.py`.
