# Servers believe one liar on a change that was never saved

Found by the tester of the core, a model.

The steerer's site was cut off during `settings set --unmasked-site`, which was never made. One of its three servers then jumped. The other two took its time, and 20,000 reads were out of order by up to 500 ms.

**Cause.** We had applied "only what is saved gives trust" to hosts, and not to the servers themselves.

**Rule: what a change withdraws counts at once, and what it vouches for only once it is saved** (`trusted_part`). The timekeeper and all steerers get only that roster. It covers unmasked sites, floors, coordinates and `floors_hold_on_all_paths`.

**Cost.** Such a change takes effect one fsync later. A server that restarts on an unsaved roster uses no floor and no single source until it learns of the save.

Regions went on following an unsaved roster until [a later fix](../scopes/unsaved-change-costs-hosts-their-region.md).

Tests: `lost_change_leaves_servers_unmasked` and `TrustedPart.*`. Floors have only the unit tests.
