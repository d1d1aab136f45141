# A `recover` that was refused had removed half of the servers

A lead of a tester, a model, that another model ran. Two of four servers were lost, and `recover --trust-hosts` was given while the survivors
still listened to their hosts. It exited 1, as no host could read, but had removed the two.

**Cause.** Half of the servers meet every majority, so their forced election waits for no listening. The word was tested in full only after it.

**Fix.** A forced election that comes with a word begins its vote only once the servers have listened, and the word has passed. A steerer alone can test that the wall clocks
measured the outage, or that two hosts of another server disagree, and a host may turn up late. A refusal after the election now says that the silent servers have been removed.

**Cost.** With half of the servers, a `recover` with a word waits for the listening, 3 s from the stall by default, even if the word proves needless.

The first fix held back the order itself, and [made `recover` slow](word-outlasts-recovers-timeout.md).

**Tests.** The case `refused_word_evicts_half`, `Word.IsTestedBeforeHalfOfTheServersRemoveTheOthers` and `Word.ThatOnlyASteererCanRefuseSaysThatTheOthersAreRemoved`.
