# The closer kept commits from ending an open gap

A reviewer, a model, found it before version 5 was released. A gap that is made without a clock, as by the update or a discard, should end at the clock's next use. Of five commits that each came 3.3 s after such a gap, `read_at` refused the stamps of four. 0.6.0 refused none.
Each gap then reached to that `read_at`, so a database that was only written to could lose all times up to its first snapshot.

**Cause.** To stay quick, a commit looks for open gaps only if the closed time is over a second old. The new background worker kept that time fresh.

**Fix.** The worker leaves the time alone while a gap is open. Letting it end the gap would also be safe, but then its visit would be a use of the clock.

**Cost.** A restart's gap begins earlier in a database that was not used since its gap was opened.

**Test.** `test_the_closer_leaves_an_open_gap_for_the_next_commit_to_end`.
