# A slot with two_phase changed a former subscriber's snapshot

Found by a tester of clients and connectors, a model. A subscription that didn't name `two_phase` used a slot that had it, and left a transaction prepared. After the takeover one time
gave [10], and after `COMMIT PREPARED` [10, 20]. It does in 0.3.0 too.

**Cause.** [The earlier fix](prepared-on-subscriber-changes-snapshot.md) went by the subscription's option, but in PostgreSQL 15 the slot decides.

**Fix.** Every transaction that applies a publisher's stamp announces the floor.

**Cost.** One more lock for each such transaction. Not measured.

**Test.** The case `two_phase_slot_changes_snapshot`.
