# Hosts kept a roster that the cluster never saved

The tester of hosts and scopes, a model, found it. The steerer's site was cut off in the middle of `settings set`, and the change was lost. That site's hosts went on
by it: with a floor that nobody had declared (reads 2 ms out of order), believing one server (49 ms), or without their region.

**Cause.** Hosts took any roster that a server held, and only a higher version replaced it. When a change is lost, the version falls.

**Rule: a floor or a single source counts only once some server has called that very roster saved** (`Edition`). Until then the roster yields to any other that is held in a later epoch.
Nor does an unsaved roster of an earlier epoch replace it, or a host that reaches both sides of the cut would go back and forth.

**The first fix caused a bug,** which a new tester, also a model, found. It dropped every declaration while any change was unsaved. When disks stalled for 22 s in an unrelated change,
sites of one server went from 2.7 to 10.3 ms. So a directory now also says how much of its floor and single source the last saved roster has too, and that much counts meanwhile.

**Cost.** Nine bytes in a directory while a change is unsaved. A server of 0.5.0 doesn't send them, nor does one that restarted during the change. Its hosts use no floor and need two servers until the save.

Tests: `lost_change_leaves_hosts_a_floor`, `lost_change_leaves_hosts_unmasked`, `lost_change_costs_hosts_their_region`, `stalled_change_costs_hosts_their_*`, and `Remote.ARosterThat*`.
