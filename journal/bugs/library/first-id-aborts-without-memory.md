# A thread's first id ended a process that had no memory

Found by the tester of clients, a model, before any release.

**Cause.** [A copy in a plug-in](java-redeploys-run-out-of-static-tls.md) has dynamic thread-local storage, which glibc allocates at first use, or else exits.

**Fix.** It is reached by TLS descriptors, for which glibc uses spare static storage while there is some.

**Cost.** A plug-in's copy may use up some of that spare storage. The effect on a read's time was not measured alone.

**Left.** A process whose other plug-ins have used those 512 bytes up, and a build by clang for x86-64. There a thread's first read or id still allocates.

Allocating the state ourselves, where that can fail, was considered and not built. Copies of every release in a process share it through a function that has no way to fail.

**Tests.** The case `first_id_aborts_without_memory`. `first_id_aborts_without_spare_tls` is expected to fail.
