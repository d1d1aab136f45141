"""Right: a reopened subscriber gives each snapshot as it was shown, or refuses it (P5, P26).
Trigger and control: those of new_connection_hides_the_publishers_gap, but the subscription is
altered while the standby is still down."""

from pg_scenes import play_variant

play_variant("new_connection_hides_the_publishers_gap", "early")
