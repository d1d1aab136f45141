# PostgreSQL's own restart kept the note of the run, and made no gap

Found by a tester of ledgers, a model. With `remove_temp_files_after_crash = off`, storage went back in a crash that the postmaster survived. A snapshot that had shown [1, 2] gave [1].

**Cause.** The note knew its run by the postmaster's start time, and otherwise relied on PostgreSQL to delete it.

**Fix.** A run is a random number in shared memory, which PostgreSQL clears before every recovery. The earlier entry had ruled shared memory out because it "needs preloading". That was wrong for eight bytes.

**Rejected.** The end of the last replay changes with most recoveries, but not with two from the same image.

**Cost.** Notes of 0.7.0 fit no run, so the new library's first use in a running server makes one gap of about a second.

**Test.** The case `own_restart_keeps_the_note_and_has_no_gap`.
