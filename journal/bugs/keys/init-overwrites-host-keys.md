# `init` overwrote another cluster's host keys

Found by a tester of key files and packages, a model. The used folder had its `cluster.keys` and `admin.keys` kept
elsewhere.

**Cause.** `init` looked for only some of the files that it writes.

**Fix.** It refuses if any of them exists, and so does `key issue`.

**Cost.** None.

**Tests.** The case `init_overwrites_host_keys`.
