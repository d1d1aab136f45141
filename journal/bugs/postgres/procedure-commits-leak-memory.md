# A procedure kept 2 kB for each stamped commit

Found by a tester of the clients and connectors, a model. A loop that wrote to a ledger and committed grew until it returned. 0.3.0 did so too.

**Cause.** The work before a commit took its memory from the caller's context, which in a procedure outlasts the transaction.

**Fix.** The stamp and the guards use the transaction's memory.

**Test.** The case `procedure_commits_leak_memory`.
