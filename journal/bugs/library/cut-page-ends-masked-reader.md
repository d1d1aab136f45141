# A cut page ends a reader that blocks SIGBUS

Left by an earlier fix, whose author, a model, pointed it out. The reader died of the signal.

**Cause.** The kernel ends a thread that faults while it blocks that signal, whatever
[handler](cut-page-gives-wrong-span.md) is set.

**Open.** These were weighed, and none was built:

| option | why not |
| --- | --- |
| Unblock it around each read | The two system calls took 360 ns, in one run on a busy guest. That is many times a whole read. |
| Unblock it for good at a thread's first read | It misses a thread that blocks it later, and takes the signal from a program that waits for it with `sigwait`. |
| Seal the file against shrinking | Only a `memfd` can be sealed, and that has no path for readers to open. |

An operator can [make the page append-only](../../../docs/internals/page.md#the-files-life).

**Test.** `tests/cases/library/cut_page_ends_masked_reader.py`, which is expected to fail.
