# A small move while chronyd starts keeps a mended receiver wide

Found by a tester of the fixes to UTC, a model. A receiver was mended and chronyd restarted, and the wall clock moved by 2 ms before chronyd's first update. The reference was still `clock_moved` 30 s later,
and by the code stays so for four hours. No read is wrong.

**Cause.** It is the cost of [the fix for a step before that update](bug-step-before-first-update-misnumbers-pulses.md), which stays, as that bug made UTC wrong.

**Open.** There was no time for an attempt. A move from before any source had a sample is harmless, and could be let pass. By the code, another restart of chronyd ends the doubt.

**Test.** The case `small_move_keeps_mended_receiver_wide`, which is expected to fail.
