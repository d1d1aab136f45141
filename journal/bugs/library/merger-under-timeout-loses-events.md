# A merger under `timeout` lost acknowledged events

Found by the tester of clients, a model, before any release.

**Cause.** [A second signal ended it at once](merger-with-stalled-reader-ignores-sigterm.md), and `timeout` signals both its child and its group.

**Rule: a repeated signal loses nothing.** Only a SIGINT after another kind of signal, while the output takes no more, gives up on a stalled reader.
At first a second SIGINT did too, and the tester of this fix, a model, lost events to that behind a slow reader.

**Cost.** A supervisor must follow SIGTERM with SIGKILL if the reader has stalled.

**Test.** The case `merger_under_timeout_loses_events`.
