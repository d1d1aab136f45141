# An outage or a shutdown ended a Go program, and stalled a Java one

Found by a model that tried other projects' bug reports.

- In Go each remote call held a thread. At 2,500 requests a second, the runtime's limit ended the program 4 s into an outage.
- `Close` beside eight committing goroutines crashed 19 or 20 of 20 shutdowns.
- Four remote commits stopped all of Java's virtual threads for the 5 s of an outage, and ignored interrupts.

**Cause.** Both packages blocked in C for a call's whole timeout, and Go freed the handle at once.

**Rule: at most 256 calls of a handle are in C, each on a thread that its caller can walk away from.** Others wait in their own language, and so does a commit wait between its reads. A close ends the callers at once, and frees the handle when the last call has left C, within 3 s.
Go's page clock had the same fault in `Close`. Leaving the handle to a finalizer [was a mistake](go-close-kept-the-pages-mapped.md).

**Not chosen.** Short slices in C on the caller's thread: a slice below the round trip never succeeds. A C call that ends the others: it would add to the API.

**Cost.** One handover between threads for each remote call. A handle makes at most 256 calls for each round trip. In the case's outage Go has 265 threads, where it had passed 2,000.

**Tests.** The cases `go_remote_commits_end_the_program_in_an_outage`, `go_close_beside_a_remote_wait_crashes` and `java_remote_waits_stop_all_virtual_threads`, and `TestCloseEndsARemoteWaitAndIsSafeBesideAnyCall`.
