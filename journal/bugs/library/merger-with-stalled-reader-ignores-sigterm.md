# A merger whose reader had stalled ignored every signal

Found by the tester of the clients' fixes, a model, before any release.

**Cause.** [It now prints all that it holds](stopped-merger-drops-acknowledged-events.md) before it exits, and that
never ended.

**Fix.** A second signal ends it at once.

**Cost.** None.

**Test.** `tests/cases/library/merger_with_stalled_reader_ignores_sigterm.py`.
