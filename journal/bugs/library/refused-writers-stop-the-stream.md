# Writers whose clocks refused stopped the stream for all

Found by the tester of the library and its packages, a model. Beside 64 such writers, none of a sound one's events came
out.

**Cause.** Each joined again every second, and held the frontier at its old watermark for 100 ms. One of them always
did.

**Fix.** A writer holds the frontier no lower than the time at which it joined. A watermark that rose too slowly had the
same effect, so none holds it further back than the widest span and the patience. Both are safe, since a late event is
refused and stamped again.

**Cost.** None.

**Test.** `tests/cases/library/refused_writers_stop_the_stream.py`, and two in `tests/stream/rules_test.cc`.
