# A cut page ends a reader that blocks SIGBUS

Left by an earlier fix, whose author, a model, pointed it out. The reader died of the signal.

**Cause.** The kernel ends a thread that faults while it blocks that signal, whatever
[handler](bug-cut-page-gives-wrong-span.md) is set.

**Open.** Unblocking it in each read would cost a system call. That was not tried.

**Test.** `tests/cases/library/cut_page_ends_masked_reader.py`, which is expected to fail.
