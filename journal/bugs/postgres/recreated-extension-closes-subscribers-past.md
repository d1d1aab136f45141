# A dropped extension closed a later subscriber's past

Found by a tester of the fixes for version 4, a model. After reopening, it refused all times up to its takeover.

**Cause.** The discard for a dropped extension was added at the first use, which for such a subscriber is the takeover.

**Fix.** It is added when the clock is first read. A subscriber that never reads it before the takeover still has no earlier time to end the discard at.

**Cost.** None known. Not measured.

**Test.** The case `recreated_extension_closes_subscribers_past`.
