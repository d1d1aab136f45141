# A case passed only while the reference had not voted

CI once failed `step_back_before_first_start_misplaces_xleave`: UTC was refused for the last 2.8 s of 25. A trace of chronyd's replies showed the same in 1 of 12 runs.

**Cause.** The case was wrong. It required a read to succeed 25 s after the step. chronyd first measures the step at 22 s, and has caught up at 62 s.
In 11 runs it selected no source in between, so the reference had no vote, and the host still read the offset from before the step.
In the other it updated its time by 0.45 s of the 6. The reference rightly spanned both times (U7), and reads were refused.

**Fix.** The case judges every read for those 25 s, and goes on until the reference is `good` and reads succeed for 2 s. So it now also tests that UTC comes back, and takes 50 s longer.
No other case of `utc/` requires a read to succeed at a fixed time after a step.
