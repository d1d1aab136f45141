# Python's remote read never ended on a slow path

Found by a tester of the fixes, a model. It came with [the slices for Ctrl-C](python-remote-read-ignores-ctrl-c.md),
which first lasted 1 s. With a round trip of 450 ms, no first read succeeded.

A read's patience doubles from 10 to 640 ms, and begins anew in each slice, so no round of a slice was long enough.
Slices now last 3 s, which holds two rounds at the longest patience. A key file that can't be used no longer ends the
call at the first slice either.

The case `python_remote_read_never_ends_far_away` shows it.
