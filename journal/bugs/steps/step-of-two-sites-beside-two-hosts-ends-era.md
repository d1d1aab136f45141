# A step of two sites' servers ends the era beside two hosts

A cost of [the rule that a host must bear a step out](../../hosts-bear-out-a-step.md) (K61). **Open.**

All servers' wall clocks step by 2 s, and no host's does. The servers cover that, and two hosts are too few to narrow them.
[The second run](safe-stepping-ends-era-of-one-server.md) is the same as for one server: all these machines were frozen, the hosts' wall clocks have yet to be set, and a third host is cut off.
To go on would be wrong there. An operator who knows better runs `recover --trust-hosts`.

Test, expected to fail: `step_of_two_sites_beside_two_hosts_ends_era`.
