# A flood of about twenty times capacity passes 5 ms

Found by a tester of the record of clients, a model. At 23 times what the servers answered, 7 of 20 hosts passed 5 ms,
by up to 10.3. At 17 times, one reached 5.85.

**Cause.** Not traced.

**Open.** [The fix for a tenfold flood](bug-flood-onset.md) did not reach this one.

**Test.** `tests/cases/record/flood_past_five_ms.py`, which is expected to fail.
