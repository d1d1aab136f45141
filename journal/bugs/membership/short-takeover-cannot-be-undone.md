# A short `takeover_ms` could not be taken back

Found by a tester of the quorum, a model. At 20 ms, on sites 100 ms apart, no election ever ended, so the setting
could not be changed.

**Cause.** Each stage of an election waited four takeovers for its answers.

**Fix.** The longest round trip that is waited for is at least 1 s, as it is by default.

**Cost.** None at the default or above.

**Tests.** The case `short_takeover_cannot_be_undone`, and `Change.CanUndoATakeoverTimeThatIsShorterThanTheNetwork`.
