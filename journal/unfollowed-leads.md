# Leads that nobody has followed

Testers, who were models, noted these while the fixes of 0.4.0 were being made. None is a shown bug, and later fixes may have closed some.

## The core

Not shown. All from reading the code.

- While the horizon is far ahead (spans_widen_for_good_after_recover): `HostClaim::ahead` is never true, so the guard of `recover` is off; the next era
  begins that far ahead; and after a restore of old disks every host's vote is "later" (kFarthestBasis), so nobody hands the time back.
  Lowering takeover_ms from 5000 should turn the guard off for 10 s in the same way.
- `HostMemory::heard` is never lowered. A host that heard the longer, losing side of two histories should refuse the winner for 12 minutes, and make it wait after a reboot.
- A counter that jumps back on a host with a paused agent is covered twice when the agent wakes: +1.6 ms for 3 ms (load seed 218156). Safe.
- `check_level` trusting "heard lately" was not run. By reading it needs takeover_ms over 250, as change_without_running_majority does.
- An agent's restart losing its counter's history was not run. By reading, a site's scope catches the jump anyway, and hosts with none are inside N3.
- Remote reads in a narrower scope timed out once in each of two runs, just over 3 s after their site's servers rebooted (seeds 218157, 831116). Not traced.

## Clients and connectors

Not shown. From reading, unless a line says otherwise.

- UTC: with an anchor away, time closes on UTC at half the rate. Not run.
- Rust's wait thread should spin as Go's does (wait_thread_spins_after_error).
- PostgreSQL: a real pooler (none is installed) and recovery to a target time were not run.

## The operator's tools

Seen once, no script

- `status` says of a disproved floor "round trip 24.2 ms, floor 37.6 ms allow a half-width of 0", and has no warning that names it.
- `spanclock-server --check` passes a `note_dir` that is not on tmpfs, and an `xdp_interface` that doesn't exist.
- A symbolic link to agent.toml looks for host.keys beside the link.

By reading only

- 0.2.0 agents reject every reply that carries the new outage cause `few_servers` (Outage::valid).
- A region ended under 0.3.0, and made again under a 0.2.0 steerer, while a host is cut off.
- `hosts --forget` exits 0 while a server is cut off; the host should come back with that server.
- Raising poll_ms past 20 s should list hosts as silent once, as their last card has the old poll. Such hosts are past 5 ms anyway.
- The units' RemoveIPC=yes would delete a note_dir or page under /dev/shm, which the server's own error text suggests.
- A umask of 077 at `init` or at deployment.md's `sudo cp` leaves server.toml unreadable for the daemon's user.

Not tested

- The units under a real systemd, installing the packages, and upgrades from 0.1.0.
- 256 servers: on 3 cores they starved each other even at frame_ms 1000, so that run shows nothing.

## PostgreSQL and `order`

- Seen: `spanclock wait -- BAD` says "'--' is no command or option here" in place of the real fault. 0.3.0 too. `wait -- +5` and ' 5' worked in 0.3.0 and are now refused.
- Seen: a superuser's own ddl_command_start trigger that runs DDL resets guard.c's `running`. A superuser can then drop the triggers of `spanclock.commits`. Ledgers with rows stay guarded.
- Not run: updates under load, restores and promotions (read only).

## The library

From reading only, unless it says otherwise.

- Seen once: while a new agent holds the side lock (a reader has locked the page), a 0.3.0 agent starts on the same path. Reads stayed right. PAGE.INODE.lock is never removed.
- A second agent with the same clockbound_dir or ntp (another cluster's, say) now waits, and takes the feed over at the first one's next restart.
- A page with a hole on a full tmpfs (cut, then grown; agent down): each read may map it, fault, and keep one more Attachment, until the process has no mappings left.
- ClockMemory: a thread that still has the previous slot may replace what was noted for the newer one.
- server_runs_here: any failure of sock_diag (no unix_diag module, a sandbox) counts as "no server", so NTP is served beside one. 0.3.0 needed only connect().
- Python: while the key file can't be used, a remote read gives CONFIG after its first silent second, whatever its timeout.
- Not run: Rust's wakers, Python's subinterpreters, Java's stack overflow, ClockBound's real clients, a remote read across eras or with strays.

## Handbacks, eras and windows

Not shown. All from reading the code.

- One server that wants handbacks for good (the lone running server of a site) should keep every host that visits it at 200 ms and three requests a round, whatever poll_ms. Not measured under load.
- While needed(), the extra visit is Visit::any, which displaces Visit::wants_time: in a site of many servers the one in need is asked less often than in 0.3.0.
- A window that an agent inherits open gets no line in the log when it closes (narrator.cc:39 goes by counts.jumps).
- During a rolling upgrade a 0.3.0 steerer still adds 80 s to each waited era, and a 0.3.0 server still takes an edge from two hosts.
- `status` computes the era's wait from the server's own wall clock, the steerer from the furthest; old and new servers also differ by 1 s or more (O6).
- Two agents of one machine with different keys: the second's address is rewritten, so e1cd6c6's erase of an unreadable host's entry misses it.
- hosts_vouched: the site's own median still uses three (handbacks.cc:99); harmless as far as I can see.

## Members and keys

- `member remove` and `recover` move the founding record under absolute(config).parent_path(), not through a symlinked admin.toml.
- First servers that are still members, rebuilt at NEW addresses from prod/servers/*/data/state, have only each other as seeds: a second cluster?
- `request.probe` is taken once: a disk that fails while a change waits for a joiner still counts as able to save.
- `drop_change` assumes that a steerer remembers 1,024 requests, also one of 0.3.0.
- `retire` can't see remote reads at servers of 0.3.0, and doesn't say so.

## UTC and monitoring

- Writer::end_block at shutdown makes a past day's file again if UTC was off since and that file was archived, though append() avoids this (not run).
- Under a steerer of 0.3.0, a new server that it doesn't hear passes `status --check` and `wait-to-stop` (seen once, 8 s into the cut). So the fix is absent for part of the upgrade.
- A dead agent of 0.3.0 counts as `wide` 5 s (1.75 ms) late; with poll_ms of seconds, any host up to a poll late (table.cc widest_by_now). Not run.
- SpanclockNoServers ends after a day if the targets have left service discovery, or another cluster is scraped too. Not run.
- A log dumped as spaced hex (`od -tx1`) counts as plain text and is passed over (seen; far-fetched).
- `wait-to-stop` takes no notice of a split (`ClusterView::rival`). Not run.
- The chart's chronyd sidecar can't be run by tests/kubernetes/nodes.py.

## Floods, regions and floors

From reading only:

- A host site in a region that has no servers' site races three contacts every eight rounds for good (`out_of_region`).
- With over eight sites, hosts of a dead site also know only eight contacts, so may miss the only servers that want their time.
- With frame_ms near 10000, kLinkLifetime (10 s) can prune the link that a server in doubt needs for a witness.
- `hard_pressed_` stays on while any listed server's last reply had a pace, even a dead one's.

Not run: the flood on real programs (its script needs four cores; I had three), and old and new nodes side by side.

## Restores, and the library again

- Seen: a prepared DROP COLUMN of a plain table makes CREATE TABLE wait (part of prepared_ddl_stops_ledger_writes).
- Seen: with four threads pushing, the queue takes up to about 900 waits more than 4,194,304. Harmless.
- Seen: if the page is deleted or cut and the agent restarts before it has made it anew, `doubtful` goes from 1 back to 0. page.md calls deleting safe.
- By the code: NTP now looks for a server after the reply, so the first request after a server has started is answered however much later it comes (feeds.cc).
- By the code: `-z nodelete` reaches only those who link the static library through CMake.
- By the code: ClockMemory::follow_steps counts a step twice if the page's new sum is older than the one that the handle last saw (two steps close together). A refusal only.
- Not run: a pooler, recovery to a target time, pg_upgrade between two major versions (only 15 is here), server_mark with a stranger's socket.
- Seen: at a round trip of 900 ms a first remote read fails in C too, as in 0.3.0 (620 ms works, in C and Python).
