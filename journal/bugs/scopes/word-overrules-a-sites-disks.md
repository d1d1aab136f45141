# An operator's word overruled a site's own disks

Two models found the two forms by reading the code.

**How it showed.** A site had steered itself for two minutes after the cluster's last frame. `recover --not-before` with the cluster's last stamp set it back by 113 s. `--down-for`, counted from the majority's stop, put its reads up to 5.8 ms out of order.

**Cause.** The cluster checks a word against its own disks, which hold nothing of a scope's frames. The scope's steerer then took the word in place of its voters' floors.

**Fix.** Whatever the word, a scope waits until cluster time has passed the frames that its disks show. It refuses a `--down-for` that reaches past them.
A floor runs 45 to 75 s ahead of the frames, so it proves only the lower figure. Voters therefore also save the expiry of their last lease, and the wait covers the 20 s that a working disk may lag behind that.

**Failed attempt.** The trial waited for every floor less 45 s. That cost each quick `recover` up to 20 s, also where no site had run alone, and failed `later-era-hides-the-wait.toml`.

**Cost.** After a word, a scope whose last frames were leased waits up to 30 s from those. The first leased frame brings one save forward.

**What is left.** A `--down-for` that is too long by under 30 s may pass, since the outage might have begun so much earlier. For the whole cluster the command exits 0 though a site has refused its word. That site stays wide.

**Tests.** `Closing.NoWord*`, `Leases.NoCreditReaches*`, `tests/cases/scopes/named_time_below_a_sites_disks.py` and `tests/cases/recover/down_for_ignores_a_sites_disks.py`.
