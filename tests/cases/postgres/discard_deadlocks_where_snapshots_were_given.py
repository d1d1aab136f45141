"""Right: an old partition can be dropped under discard_snapshots on a subscriber (P22).
Trigger and control: those of discard_deadlocks_with_subscribers_worker, in a database that gave a
snapshot before it subscribed."""

from pg_scenes import play_variant

play_variant("discard_deadlocks_with_subscribers_worker", "shown")
