# `status --watch` brought back a note that `recover` had cleared

Found by a tester of [the fix for strays](../strays/change-reaches-only-a-stray.md), a model. Every command then took the recovered cluster for strays. No release had that note.

**Cause.** A command read its files once, and wrote all of that back whenever it learned anything.

**Fix.** It reads them again before and after each look.

**Cost.** Four small reads for each look.

**Test.** The case `watch_brings_back_stale_latest`.
