# `recover` with a word waited for a whole campaign

Caused by [an earlier fix](refused-word-evicts-half.md), and found by its tester, a model. At `takeover_ms` 3000, `recover --trust-hosts` took 22 s instead of 10, and so ran out of time.

**Cause.** The order was held back until all servers had listened. But only a forced campaign asks a server again, so an early "not yet" stood until the next one.

**Fix.** The order is given at once, as before, and carries the word, which the campaign tests before its vote.

**Tests.** The case `word_outlasts_recovers_timeout`, and `Word.ThatTheHostsAreRightIsSoonTakenThoughTheyAskDifferentServers`.
