# A standby's dump beside a schema's rename lacked rows

Found by a tester of the fixes to subscribers and dumps, a model. The primary gave a ledger's schema's name to another schema. The dump exited 0, and a snapshot of [10, 20] came back empty.

**Cause.** [The earlier fix](dump-beside-rename-changes-rows.md) holds the rename up with a lock that is not replayed.

**Fix.** The rename also writes an exclusive lock on each of the schema's ledgers to the WAL. It doesn't take them on the primary, where writers would queue behind it.

**Cost.** On a standby that rename then conflicted with queries on those ledgers. [It is one lock now](schema-rename-kills-standby.md).

**Test.** The case `standby_dump_beside_schema_swap`.
