# A subscriber gave snapshots after pg_upgrade

A lead from a tester of clients and connectors, a model, which the extension's fixer reproduced. After `pg_upgrade`, a subscriber to the stamps gave [10] for a time at which its publisher showed [10, 20].

**Cause.** `pg_upgrade` keeps a subscription, but not its list of tables. So the database seemed to have taken over.

**Fix.** One that has noted a subscription to the stamps still counts as a subscriber while any of its subscriptions has no tables.

**Cost.** A takeover needs such a subscription dropped, or refreshed to some table.

**Left.** A restored dump has no such note, nor have versions 1 and 2. [Those were fixed later](dormant-subscription-changes-snapshot.md).

**Test.** The case `upgraded_subscriber_gives_snapshots`.
