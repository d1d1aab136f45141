"""Right: read_at works on a database that doesn't subscribe to the stamps (P25).
Trigger and control: those of unrelated_txn_column_stops_snapshots, with a column of numbers."""

from pg_scenes import play_variant

play_variant("unrelated_txn_column_stops_snapshots", "numbers")
