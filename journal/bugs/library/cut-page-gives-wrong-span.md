# A page that was cut short gave a span in 1970, or ended the reader

Found by a tester of the library, a model. After `truncate -s 5000` of the page, reads succeeded with a span in 1970. A
shorter cut ended the process with `SIGBUS`, which was known.

A cut zeroes the rest of its memory page. The checksums were tested only at the first read of each kernel tick, and
later reads took their words from the page again. Now every read that looks at the slot works from one copy of it, and
uses that only if the sum of its words is that of a copy whose checksums held. Testing the page's last word would have
been cheaper, but the kernel doesn't zero all words at once. Reads from the lines, which are most on a machine with the
TSC, are unchanged.

For `SIGBUS` [every other way had failed](../../files-and-interfaces-that-fail.md#a-reader-of-an-emptied-page), so the library
now has the handler that we had ruled out (`FaultGuard`). It puts zeros in place of one of its own mappings, after which
the reader maps the file again. It passes any other `SIGBUS` to the handler before it, runs on the alternate stack as Go
demands, and steps down if its code is unloaded. The agent's own handler is gone. A thread that blocks the signal, or a
later handler that doesn't pass it on, still ends the process: Linux offers nothing against those.

`Page.ACutUnderAReaderIsAnErrorUntilAnAgentMendsIt`, `Page.ThreadsThatReadThroughCutsGetTheTimeOrAnError`,
`PageDeathTest.OtherBusErrorsGoWhereTheyWentBefore` and the case `cut_page_gives_wrong_span` show it.
