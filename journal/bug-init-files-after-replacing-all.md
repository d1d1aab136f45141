# `status` prescribed a `recover` that no server could take

Found by a tester of the operator's tools, a model. Every disk was lost, and the files from `init` named none of the
present servers.

**Cause.** Only a member can recover, and the command passed over the answers of other servers.

**Fix.** `status` says that only outsiders answer, and gives the way on: start one of them under a name from that
roster, recover, and add the others. Letting an outsider recover was rejected: any removed server could then evict the
cluster. So the case, which ran `recover` on the outsiders, now first does what `status` prints.

**Cost.** The operator edits one `server.toml`.

**Tests.** The case `init_files_after_replacing_all`, and `OperationTest.NamesTheWayOn*`.

**Still open in part.** In one of four full runs of the cases, `recover` and both additions succeeded, but the hosts got no
time. That is not traced, and the case is listed as wrong sometimes.
