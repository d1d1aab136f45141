"""Right: only a superuser can make read_at answer for a discarded time (P5, P24).
Trigger and control: those of writer_reopens_a_gap_before_the_update. The role is then dropped."""

from pg_scenes import play_variant

play_variant("writer_reopens_a_gap_before_the_update", "dropped")
