# A paused shard kept the other's accounts locked

Suspected by a tester of applications, a model, who read the example. A transfer to a paused shard never ended, and its local account stayed locked.

**Cause.** The only limit was TCP's, and a paused process's kernel answers its probes.

**Rule: a coordinator waits 3 s for an answer, and a shard as long for a reader that holds its locks.** A prepared account still waits for its coordinator's outcome, as it must.

**Cost.** A read or transfer across regions also fails if an account stays locked for 3 s.

**Test.** The case `paused_shard_locks_local_accounts`.
