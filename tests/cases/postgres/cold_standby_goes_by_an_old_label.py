"""Right: reopen_last_promotion fails if the gap also covers a return to a backup (P34).
Trigger and control: those of reopening_on_cold_standby_takes_a_copys_gap. The lost primary began as
a base backup, so each copy of its folder has that backup's label."""

from pg_scenes import play_variant

play_variant("reopening_on_cold_standby_takes_a_copys_gap", "labelled")
