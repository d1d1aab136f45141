# A cut-off host keeps a wrong UTC

A tester, a model, saw it in a record (K40). The only reference is 2 s wrong, and is mended while a host hears no server. That host stays 2 s wrong until it is too wide.

**Open.** In a second run the reference was right all along, and everything happens 2 s later. The host has had the same packets, and its counter reads the same. Its wall clock proves nothing, since it may be 2 s off in either.
The cautious branch refuses UTC as soon as a host is cut off. It would end UTC's holdover for every takeover and cut, and save none of the wrong reads from before the mending.

**Test.** The case `cut_off_host_keeps_a_wrong_utc`, which is expected to fail.
