"""Right: a snapshot stays as it was, or is refused (P5), also where a role could delete gaps.
Trigger and control: those of dump_hides_a_writers_deleted_gap, but under version 2, whose dumps
don't call the library."""

from pg_scenes import play_variant

play_variant("dump_hides_a_writers_deleted_gap", "two")
