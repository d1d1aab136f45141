# Hosts kept a roster that the cluster never saved

The tester of hosts and scopes, a model, found it. The steerer's site was cut off in the middle of `settings set`, and the change was lost. That site's hosts went on
by it: with a floor that nobody had declared (reads 2 ms out of order), believing one server (49 ms), or without their region.

**Cause.** Hosts took any roster that a server held, and only a higher version replaced it. When a change is lost, the version falls.

**Rule: a floor or a single source counts only once some server has called that very roster saved** (`Edition`). Until then the roster yields to any other that is held in a later epoch.
Nor does an unsaved roster of an earlier epoch replace it, or a host that reaches both sides of the cut would go back and forth.

**Cost.** Between a change and the news that it is saved, hosts use no floor and need two servers. Behind a cut that holds an unsaved change, that lasts as long as the cut.

Tests: `lost_change_leaves_hosts_a_floor`, `lost_change_leaves_hosts_unmasked`, `lost_change_costs_hosts_their_region`, and `Remote.ARosterThat*`.
