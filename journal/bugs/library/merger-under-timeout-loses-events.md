# A merger under `timeout` lost acknowledged events

Found by the tester of clients, a model, before any release.

**Cause.** [A second signal ended it at once](merger-with-stalled-reader-ignores-sigterm.md), and `timeout` signals both its child and its group.

**Rule: a repeated signal loses nothing.** The exception is a further SIGINT while the output takes no more, which is how an operator gives up on a stalled reader.

**Cost.** A supervisor must follow SIGTERM with SIGKILL if the reader has stalled.

**Test.** The case `merger_under_timeout_loses_events`.
