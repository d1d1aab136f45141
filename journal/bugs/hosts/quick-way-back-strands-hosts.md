# A quick return to the originals dropped a change, and lost the hosts

A tester of the core, a model, found it. Copies of all servers ran at other addresses, and changed a setting. A script stopped them and started the originals, which the
hosts' seeds named. In 4 runs of 11 the originals elected a steerer without that change. Every host rejected them, and `recover` did nothing, since there was a steerer.

**Cause.** [Restarted servers listen to their hosts](../eras/originals-drop-change-and-hosts.md) for half a second. But a host turns to its seeds only after three silent rounds, and takes three more to ask them all.

**Fix.** A server whose seat rests on its note stands for election only once a host has reached it, or 1.5 s have passed.

**Rejected.** Letting a host's word unseat a steerer that has made frames. One host that knows of a lost history could then stop a working cluster.

**Cost.** After all processes restart, the election comes up to a second later if no host asks meanwhile. Hosts that are cut off, or have a long poll, still
[come too late](../eras/originals-go-on-unheard-by-hosts.md).

**Tests.** `Originals.WaitForHostsThatComeBackFromOtherAddresses`, and the case `quick_way_back_strands_hosts`.
