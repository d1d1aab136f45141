# `status` prescribed a `recover` that no server could take

Found by a tester of the operator's tools, a model. Every disk was lost, and the files from `init` named none of the
present servers.

**Cause.** Only a member can recover, and the command passed over the answers of other servers.

**Fix.** `status` says that only outsiders answer, and gives the way on: start one of them under a name from that
roster, recover, and add the others. Letting an outsider recover was rejected: any removed server could then evict the
cluster. So the case, which ran `recover` on the outsiders, now first does what `status` prints.

**Cost.** The operator edits one `server.toml`.

**Tests.** The case `init_files_after_replacing_all`, and `OperationTest.NamesTheWayOn*`.

## Hosts that then got no time

In 5 of 22 runs on a busy machine, `recover` and both additions succeeded, but some hosts got no time. Their metrics showed that they knew no server.

**Cause.** The renamed server recovers with a roster that has the address from `init`, and commits its own a save later. A host that took a
directory in between kept only that dead address, and its seeds were dead too.

**Fix.** When a directory lists none of the addresses that a host knew, it keeps those as further seeds until it has time again.

**A wrong guess.** That the directory of a lone voter was empty. It lists the members as contacts, and a pause before the additions made the
failure no likelier.

**Test.** `Sites.HostsWhoseSeedsAreGoneOutlastADirectoryOfDeadAddresses`. The case now also checks each exit code, and the order of all reads.
