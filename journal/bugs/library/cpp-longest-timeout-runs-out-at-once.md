# A C++ timeout of `seconds::max()` ran out at once

Suspected by the second tester of clients, a model, and then shown.

**Cause.** The caller's conversion to nanoseconds overflowed to a negative number.

**Fix.** Timeouts take any duration, and saturate.

**Cost.** None.

**Test.** `tests/cases/library/cpp_longest_timeout_runs_out_at_once.py`.
