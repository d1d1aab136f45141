# `order` hung if it couldn't make its threads

Found by the tester who replayed other projects' bug reports, a model. Under `ulimit -u`, a check of ten events never
ended. Under `ulimit -v` it could also abort.

**Cause.** The threads that had started waited at a barrier for those that never would. A worker's `bad_alloc` had no
handler.

**Fix.** No worker begins until all exist, and otherwise the error names `--threads`. A failed allocation ends the
command with a message, on whichever thread.

**Cost.** None.

**Test.** `tests/cases/ledgers/order_hangs_at_thread_limit.py` and
`tests/cases/installation/own_failure_exits_as_an_answer.py`.
