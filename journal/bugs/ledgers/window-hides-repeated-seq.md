# A window hid a repeated `seq` or id

Found by the tester of ledgers and PostgreSQL, a model. Two events with one `seq`, 100 ms apart in one window, passed
for copies of one record.

**Cause.** They were compared after both had been widened to the window. Unlisted events had the same fault.

**Fix.** A stamp that a list changes keeps a digest of what was written. That lies in `unique`, which such a stamp
doesn't use, so a sorted record stays at 96 bytes.

**Cost.** None.

**Test.** `tests/cases/ledgers/window_hides_repeated_seq.py`, and `Lists.TwinsAreComparedAsTheyWereWritten`.
