"""Right: where nothing shows that restored disks have missed an era, `recover --no-host-survived
--trust-wall-clocks` begins one above it (O12), so stamps never go back (B1, C4).
Trigger and control: those of trust_wall_clocks_on_init_disks, but admin.toml.seen is lost too."""

from pg_scenes import play_variant

play_variant("trust_wall_clocks_on_init_disks", "unseen")
