# A server that was rolled back could not start beside the holder of its ports

Found by the tester of the operator's tools, a model. Only the Debian package stopped the holder before a rollback.

**Cause.** A daemon of 0.5.0 doesn't ask to share its port, and no socket that keeps other users out can let it in.

**Fix.** The manual's step for a rollback now says to stop the holder. The tester's control did that, and 0.5.0 started.
