# `recover --trust-hosts` held back a new era

Found by CI: `audit.small` failed every time in `wild_host_calls_first`, since "health did not come in 90 s".

**Cause.** It was not the wild host. The audit's servers run 146 s slow, and its operator had run `recover --trust-hosts` just as the hosts' spans ran out. Every `recover` gave the servers its
machine's wall clock, and [they now wait out all of their lag](servers-forget-other-clocks.md) behind that. So a command that asked for the old era to go on delayed the next by 146 s, though all
servers and hosts agreed by then. A laptop that is nine hours fast would have delayed it by nine hours. Only `--no-host-survived` takes a reading back, and that word is false while hosts survive.

**Rule.** `--trust-hosts` tells no clock.

**Cost.** After that command alone, an era is dated as if no operator had acted: by the servers' clocks and the hosts'.

**Tests.** `Floors.TrustingTheHostsHoldsBackNoEra`, and `audit.small`.
