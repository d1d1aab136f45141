# Ctrl-C didn't end Python's remote read

Found by a tester of the library, a model. With silent servers it arrived only when the timeout had run out. An infinite
timeout raised `OverflowError`.

The whole timeout was one C call. It is now cut into slices, as a wait's is. Each slice begins the read again, with what
the handle has learnt, so they last 3 s.

The case `python_remote_read_ignores_ctrl_c` shows it.
