# `status --watch` went blind after a rotation of keys

A tester of the chart and the commands, a model, noted the lead. After `key rotate retire`, a running watch said that no server answers.

**Cause.** It read its keys once.

**Fix.** It reads them before each look, and keeps those that it has while the file can't be used.

**Cost.** Two small files are read at each look.

**Test.** The case `watch_goes_blind_after_retire`.
