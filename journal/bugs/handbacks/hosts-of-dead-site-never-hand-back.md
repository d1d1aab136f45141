# Hosts of a dead site never handed the time to another

Found by a tester of the time core, a model.

All servers lost power, and those of one site stayed down. Its hosts had the time and reached the others, but `status` said that no
host had it, and `recover --no-host-survived` was accepted. A host echoed another site's reply only once the steerer said that too few
hosts agreed, and the steerer said so only once a host had echoed.

**Rule: a host whose own servers are silent answers any server that wants the time.**

Tests: `hosts_of_dead_site_never_hand_back`, and `Sites.HostsWhoseOwnServersAreSilentHandTheTimeToAnotherSite`.
