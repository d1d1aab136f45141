"""Right: a former subscriber to the stamps refuses the times of commits that it lacks (P5, P36).
Trigger and control: those of earlier_releases_takeover_has_no_gap. Before the update, the operator
has set the sequence past the publisher's numbers."""

from pg_scenes import play_variant

play_variant("earlier_releases_takeover_has_no_gap", "setval")
