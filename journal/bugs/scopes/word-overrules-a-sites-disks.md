# An operator's word overruled a site's own disks

Two models found the two forms by reading the code.

**How it showed.** A site had steered itself for two minutes after the cluster's last frame. `recover --not-before` with the cluster's last stamp set it back by 113 s. `--down-for`, counted from the majority's stop, put its reads up to 5.8 ms out of order.

**Cause.** The cluster checks a word against its own disks, which hold nothing of a scope's frames. The scope's steerer then took the word in place of its voters' floors.

**Fix.** Whatever the word, a scope waits until cluster time has passed the frames that its disks show. It refuses a `--down-for` that reaches past them.
A floor runs 45 to 75 s ahead of the frames, so it proves only the lower figure. Voters therefore also save the expiry of their last lease, every 3 s, and the wait covers those 3 s too.

**Failed attempts.** The trial waited for every floor less 45 s. That cost each quick `recover` up to 20 s, also where no site had run alone, and failed `later-era-hides-the-wait.toml`.
Saving the expiry only with the floor, every 20 s, still cost a site that had run alone up to 30 s, and `pause_puts_scopes_era_ahead_of_date.py` timed out.

**Cost.** While frames are leased, each voter saves every 3 s. No frame waits for that.

**What is left.** A `--down-for` that is too long by under 30 s may pass, since the outage might have begun so much earlier. For the whole cluster the command exits 0 though a site has refused its word. That site stays wide.

**Tests.** `Closing.NoWord*`, `Leases.NoCreditReaches*`, `tests/cases/scopes/named_time_below_a_sites_disks.py` and `tests/cases/recover/down_for_ignores_a_sites_disks.py`.
