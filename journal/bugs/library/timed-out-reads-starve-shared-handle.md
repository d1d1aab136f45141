# Reads that timed out kept a shared remote handle from settling

Found by a tester of the fixes, a model. It came with [one memory for each handle](../strays/remote-read-believes-strays.md).
With home lost, one thread's short reads kept timing out, and another thread's longer ones then all timed out too.

Of reads that overlapped, the first to end was remembered, and that was always the short one. Now a read that succeeded
beats one that failed, and then the longer beats the shorter. Keeping the last to end would not do, since a short read
that began just before a long one ended would undo it.

The case `timed_out_reads_starve_shared_handle` shows it.
