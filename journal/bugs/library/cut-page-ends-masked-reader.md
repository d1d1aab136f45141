# A cut page ends a reader that blocks SIGBUS

Left by an earlier fix, whose author, a model, pointed it out. The reader died of the signal.

**Cause.** The kernel ends a thread that faults while it blocks that signal, whatever
[handler](cut-page-gives-wrong-span.md) is set.

**Rule: a thread's first read unblocks SIGBUS.** Programs block signals as a thread begins, and a blocked fault is fatal anyway. It costs each read a test of a thread-local flag.
A SIGBUS that someone sends may now end the process, where a `sigwait` would have taken it.

| option | why not |
| --- | --- |
| Unblock it around each read | The two system calls took 360 ns, in one run on a busy guest. That is many times a whole read. |
| System V memory, which can't be truncated | Containers and `PrivateIPC` don't share it. |
| Seal the file against shrinking | Only a `memfd` can be sealed, and that has no path for readers to open. |

An operator can [make the page append-only](../../../docs/internals/page.md#the-files-life).

The tester of this fix, a model, found that it missed `read` and `now_utc` (`cut_page_ends_masked_thread_at_its_first_call`).

**Left.** A thread that blocks it after its first read, or a later handler that doesn't pass it on.

**Tests.** The case `cut_page_ends_masked_reader`. `cut_page_ends_reader_that_masks_later` is expected to fail.

**It came back once, before a release.** Tokens made `open` look up the era, and that call unblocked the signal as if it were a read. A program that blocked signals after `open` then had no first read left. The case caught it.
