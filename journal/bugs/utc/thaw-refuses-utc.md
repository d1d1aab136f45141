# UTC was refused after all servers thawed

A tester, a model, saw it and didn't trace it (K89). After four of five freezes of 1 to 5 s, a host refused UTC for up to a second.

**Cause.** A thawed server's span covers the step of its wall clock. Its vote was as wide, and displaced the sound offset that everyone held.

**Rule: a reference votes only while its span can be read.** Meanwhile its state is `no_time`, and the last offset ages as usual. The same five freezes then gave no refusal.

**Test.** `Keeping.AReferenceVotesOnlyWhileItsSpanCanBeRead`.
