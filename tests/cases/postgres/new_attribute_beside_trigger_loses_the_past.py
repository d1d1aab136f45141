"""Right: a whole dump keeps the snapshots before it (P27, P31).
Trigger and control: those of new_attribute_after_restore_loses_the_past. The ledger also has a
BEFORE INSERT trigger, which changes nothing."""

from pg_scenes import play_variant

play_variant("new_attribute_after_restore_loses_the_past", "trigger")
