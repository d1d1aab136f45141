# Leads that nobody has followed

Testers, who were models, noted these while the fixes of 0.4.0 were being made. None is a shown bug, and later fixes may have closed some.

## The core

Not shown. All from reading the code.

- A counter that jumps back on a host with a paused agent is covered twice when the agent wakes: +1.6 ms for 3 ms (load seed 218156). Safe.
- `check_level` trusting "heard lately" was not run. By reading it needs takeover_ms over 250, as change_without_running_majority does.
- An agent's restart losing its counter's history was not run. By reading, a site's scope catches the jump anyway, and hosts with none are inside N3.
- Remote reads in a narrower scope timed out once in each of two runs, just over 3 s after their site's servers rebooted (seeds 218157, 831116). Not traced.

## Clients and connectors

Not shown. From reading, unless a line says otherwise.

- UTC: with an anchor away, time closes on UTC at half the rate. Not run.
- PostgreSQL: a real pooler was not run.

## The operator's tools

By reading only

- 0.2.0 agents reject every reply that carries the new outage cause `few_servers` (Outage::valid).
- A region ended under 0.3.0, and made again under a 0.2.0 steerer, while a host is cut off.
- Raising poll_ms past 20 s should list hosts as silent once, as their last card has the old poll. Such hosts are past 5 ms anyway.

Not tested

- The units under a real systemd, installing the packages, and upgrades from 0.1.0.
- 256 servers: on 3 cores they starved each other even at frame_ms 1000, so that run shows nothing.

## PostgreSQL and `order`

- Not run: updates under load, restores and promotions (read only).

## The library

From reading only, unless it says otherwise.

- Seen once: while a new agent holds the side lock (a reader has locked the page), a 0.3.0 agent starts on the same path. Reads stayed right. PAGE.INODE.lock is never removed.
- A second agent with the same clockbound_dir or ntp (another cluster's, say) now waits, and takes the feed over at the first one's next restart.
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

- `request.probe` is taken once: a disk that fails while a change waits for a joiner still counts as able to save.
- `drop_change` assumes that a steerer remembers 1,024 requests, also one of 0.3.0.
- `retire` can't see remote reads at servers of 0.3.0, and doesn't say so.

## UTC and monitoring

- Under a steerer of 0.3.0, a new server that it doesn't hear passes `status --check` and `wait-to-stop` (seen once, 8 s into the cut). So the fix is absent for part of the upgrade.
- A dead agent of 0.3.0 counts as `wide` 5 s (1.75 ms) late; with poll_ms of seconds, any host up to a poll late (table.cc widest_by_now). Not run.
- SpanclockNoServers ends after a day if the targets have left service discovery, or another cluster is scraped too. Not run.
- A log dumped as spaced hex (`od -tx1`), or wrapped at under 60 columns, counts as plain text and is passed over (seen; far-fetched).
- The chart's chronyd sidecar can't be run by tests/kubernetes/nodes.py.

## Floods, regions and floors

From reading only:

- A host site in a region that has no servers' site races three contacts every eight rounds for good (`out_of_region`).
- With over eight sites, hosts of a dead site also know only eight contacts, so may miss the only servers that want their time.
- With frame_ms near 10000, kLinkLifetime (10 s) can prune the link that a server in doubt needs for a witness.
- `hard_pressed_` stays on while any listed server's last reply had a pace, even a dead one's.

Not run: the flood on real programs (its script needs four cores; I had three), and old and new nodes side by side.

## Restores, and the library again

- Seen: with four threads pushing, the queue takes up to about 900 waits more than 4,194,304. Harmless.
- By the code: NTP now looks for a server after the reply, so the first request after a server has started is answered however much later it comes (feeds.cc).
- By the code: `-z nodelete` reaches only those who link the static library through CMake.
- Not run: a pooler, pg_upgrade between two major versions (only 15 is here), server_mark with a stranger's socket.
- Seen: at a round trip of 900 ms a first remote read fails in C too, as in 0.3.0 (620 ms works, in C and Python).

## From the testers of the second set of fixes

### The core, again

Seen, no script:

- In an unmasked site, after a change of settings, the agent's log and `why` say "synced: servers agree, and a wrong one would be outvoted" for under a second (2 of 3; 0.3.0: 0 of 2).
  Pool::check_edition sets sources_needed to 2, and Agent::note_agreement picks the state by that. Widths are unaffected.
- A server that is paused while it holds an order to recover carries it out when it wakes, after the command has exited 3. The command says that it may.
- A 0.3.0 steerer, a 0.4.0 follower and a site of hosts: after both servers rebooted at new addresses, the time was not back within 3 s (load seed 430010, MORE=1 and OLD; once, not traced).

By reading only:

- A server that wants handbacks for good (the one left of a site of two) holds its hosts at 200 ms, whatever poll_ms. The changelog's "half as often again" is true only of the default poll.
- Epochs and era ids come from the candidate's wall clock alone. After a restore, a cut-off host that knows an era from a fast clock should reject the new one until it reboots.

Tried, and not a bug:

- The old lead that --trust-wall-clocks on a stale survivor begins below old stamps while cluster time catches up with the wall clocks: the era begins at the wall clock at least.
  Not tried with references that lead the wall clocks.
- That one restarted server makes hosts refuse UTC between long frames. At frame_ms 8000, four restarts gave no refusal.
- That a host which heard a lost change blocks elections. It rejects the cluster until its span is unreadable, and then makes a restart of all servers wait. That is the promised wait: `status` names it, and one `recover` ended it for later restarts too.

Not run: an era waited for at default settings (17 minutes), floods past capacity, changes of floors or references under load, disks that lose unsynced writes, upgrades together with UTC.

### Clients and connectors, again

Seen, but admitted or too small for a case

- pg_restore --data-only --disable-triggers reports an error for each ledger. The data came out right.

By reading, not run

- Rename an enum's value, then ADD ATTRIBUTE of it to a composite that a ledger has: still refused.

Not run: Java, Go, Rust and Python (read only, nothing found); ClockBound's real clients; the NTP feed; a pooler; NTP sources with an even `filter`.

### Floors, handbacks and eras, again

Not followed (from reading, unless figures are given):

- home_probes() goes by the cluster's poll, not the agent's own poll_ms. One run, own poll 1500: 3 of 8 hosts took 3.8-4.2 s to get their site's scope back after a cut; 1.4 s at most with the cluster's poll at 1500.
- Two floors disproved and the agent restarted: correcting both no longer helps (10.5 ms against 1.06). Documented at bc4123c.
- frame_ms 10000 with wall steps every 4 s: up to 7.3 ms, as at 7270f26.
- wait_for_walls() is the steerer's alone: check followers' /status.json and /readyz.
- --trust-wall-clocks now begins at the furthest wall clock, so one fast clock puts stamps up to an hour ahead (against the stated condition).
- misses_vote() in a dispute: one host, wrong only in the site's scope, may make both servers start afresh.
- Not run: the lean, more than eight sites, former_ seeds, disproved floors in remote reads.
- Seen: a server that was cut off while a floor was lowered, and returns after the link got quicker, raises the floor's alarm (2 of 3). Order and widths were right. Silencing it by the peer's lower floor would
  also silence a true one, after a raise that the peer has missed.
- Seen once: a freeze with the wall clock set right, and a step back 1 ms later, gave wrong reads for 66 ms beside a running agent. That was on software clocks, which wake no agent.

### Restarts and stopping, again

- `wait-to-stop`: at a round trip of 900 ms with one seed its look of 2 s runs out, and it exits 3 (seen once).
- With a slow host on disk, `fed` is raised only after the longer window (up to 2 min), and Eras::begin doesn't ask for `listened`. With a small refuse_ms the era's wait is shorter than that. Not run. By reading, others can steer beside a frameless majority only if an assumption has failed, and asking for `listened` would let one restarting server put off every era.
- A server with an obstacle answers `status` but no probe, so it should show as "the link is cut ... check the firewall". Not run.
- Probing with 256 servers: the cluster didn't come up on four cores. With 100, `status` takes up to 0.5 s instead of 0.1 to 0.2, with no takeover.

### PostgreSQL and UTC, again

By reading only; none was run.

- A server that is paused while a list of references first agrees, and resumed in a dispute, tallies at once with list_has_agreed_ false, and may widen all.
- A 0.3.0 server with capabilities is not dumpable, so /proc/PID is root's, and folder_lock.cc doesn't recognise it.

Read, with nothing found, but not run: the page's version 3 and summits, folder locks, the UTC log's commands, EarlierWatch, waived gaps, misses_a_discard, remote reads' keys.

### The last fixes

By reading, not run:

- look() asks afresh only if a cut is left at the end. One that heals 0.8 s into the look leaves answers that old. Two servers stopping would take a flapping link.

### The chart and the commands, last

- Seen once: while nobody steers, SpanclockSiteLost goes pending for a site whose servers were all removed that day.
- A pod whose own network is broken sees all others silent, so it waits for its seat's sake until its wait is ended by hand.
- A second operator, who may not write `admin.toml`, can't lock it over NFS, so `found` is refused.

### Noted while fixing

- In `audit.small`, `doubt_is_reported` judges no real read, and the simulator never demands a window from a wild host.
- The chart's chronyd sidecar has never run, nor has the chart on a real kubelet.

### PostgreSQL, last

By reading only:

- A `CREATE SUBSCRIPTION` that is prepared and rolled back leaves its note, so the whole past is refused. While it is prepared, each use of the clock waits.
- `BEGIN; DROP SUBSCRIPTION; SELECT spanclock.now(); ROLLBACK` leaves a takeover's gap, and ends a seeded restore. After a `pg_upgrade` it also clears the note, so a later drop without a refresh adds no gap.
- The gap of a never-used subscriber's failover covers its whole past, and stays after its takeover unless it was reopened before.
- The ClockBound and NTP feeds, and the Python, Rust and Java packages, were read in part by that tester, but not run.
- A trigger `AFTER INSERT` on `spanclock.commits`, as pg_repack makes, should fail every commit, since `record_stamp` opens no trigger query.

Seen, and not traced:

- Once, DDL failed with "cache lookup failed for relation" while others dropped ledgers. `require_lasting_ledgers` walks the ledgers without locks, and so do a `DELETE` of stamps and a dump's check.
- With a deferred foreign key, `SAVEPOINT; propose; commit_at; ROLLBACK TO; PREPARE` fails with 25000, probably as the check runs again. That is safe, but the manual says that the stamp is kept.
- One run of a load with `ATTACH` had wrong snapshots: 1 of 612, and 6 of 340 against its restored dumps. It came before [the fix for stale plans](bugs/postgres/plan-made-beside-attach-stays-stale.md), which is the likely cause. Six later runs had none.
- Deleting stamps beside attaching their rows can deadlock, if the ledger has a default partition. No stamp was lost.
- `order` refuses JSON Lines that begin with two byte order marks.

Not run: tokio (the tester's Rust registry didn't resolve), real ClockBound clients, the recipes as printed, and pgbouncer in session or statement mode.

## From the testers of the last fixes to the commands and the chart

Seen once, in seed 9 of `tests/record/runbook.py`: of five servers, two ran 0.3.0. After a restore at new addresses and a `recover`, `recover --trust-hosts`
was refused because a host "gets new frames from elsewhere", though all five answered. It was not traced: six more runs of that seed passed, and so did 100 such restores, each followed by three `recover`s.

By reading, not run:

- Deleting the namespace beside a dead node: its agent's pod keeps an address, so the servers wait until that pod is forced away.
- Scaling a StatefulSet to 0, or deleting it, leaves servers waiting until their waits are ended by hand.
- An upgraded server that is cut off, whose peers of 0.3.0 have all moved and are in a later epoch, gives commands its old roster while it still names a steerer.
- `recover` with a word, on strays that give time, keeps `.latest` and exits 0. One that was needed under a steerer of 0.3.0 drops it until an upgraded server steers.
- A server of 0.3.0 that answers at two addresses counts twice in "only N server(s) that their own roster lacks".
- CoreDNS may cache a denial for 30 s, which is all that `--staying` allows.
- Seen: servers answer a name at its listed address, so a stray with a member's name is never told that it is one, and stays `catching_up`.

## From the last testers of steering

By reading, unless a line says otherwise.

- A partial cut that still widens hosts should peak after about 40 minutes, when the link's round trip reaches four times `refuse_ms`, and reads may be refused around then. At `refuse_ms` 6 none was.
- After such a cut the scope offset has followed the widths, and never falls.
- A floor's trial pools all witnesses, so servers at unequal distances count as jitter. A freeze under about 1 ms may then cost a tight true floor.
- A host that has just left for another site knows none of its frames for a round trip, so any racer may win. With no majority anywhere, hosts may flap between sites.
- Seen: at `frame_ms` 1000, hosts of a site without servers hop to far sites now and then, and stay under 2.3 ms.
- Seen in the simulator: 3,000 cold hosts got no time in 120 s from servers with `reply_us = 900` and the default queue of 4,096, which then takes seconds. With a queue of 50 they did. Not traced.
- Not run: hosts that are paced, in a real flood at a long poll.
- Seen: with three sites of two, and two to six random links between servers cut for 20 s, hosts reach 6 ms. Not traced.
- Seen: with one of four sites down, 32 cuts of the steerer's site took hosts from 3.7 to 4.5 ms. Nothing lets a skew decay.
- Seen: at `frame_ms` 1000, while the steerer's site still runs 0.3.0, hosts peak at 6.1 ms.

## From the last testers of the operator's tools

Seen:

- `recover --yes` from a machine that reaches one follower of a healthy cluster exits 0 with "There is no time to give yet". By the code it also drops `.latest`.
- An empty `admin.toml.seen`, which 0.3.0 could leave in a power cut, is never rewritten. Commands warn, and `found` exits 2, until it is deleted.
- Agents of 0.3.0 at a `poll_ms` of 7000 or more are listed as `wide`, so `status --check` fails until they are upgraded. It does under 0.3.0 too.
- `key issue` on a server whose own name resolves to 127.0.1.1 writes that server's seed as a number, where 0.3.0 wrote the name.
- With half of the servers, a word and `takeover_ms` 5000, `recover` takes 14.9 s of its default 15.
- Once, on overloaded cores: with one of four servers cut off, and only the transferee in reach, `steer transfer` took two epochs and exited 3. 48 repeats passed.

By reading, not run:

- `retire`'s guard for remote reads starts afresh with each server.
- A joiner for a new site that is no member yet exports `scope_serving` 0, which should fire SpanclockScopeHasNoTime after 30 s.
- `sudo spanclock status` under a umask of 027 or 077 leaves a `.seen` that the folder's owner can neither read nor renew.
- A damaged `.latest` beside a cluster of 0.3.0 alone is never rewritten, so every command warns.
- `key` commands log each damaged `server.toml` in the folder, up to three times. Host names there beside a dead DNS were not tried.
- `spanclock-java` needs `spanclock-host` of exactly its version, so apt should remove it if only `spanclock` is upgraded.
- A copy of a UTC log named `2027-01-06.s1-copy.utc` counts as a second server for `utc --scope`.

## From the last testers of the time core

By reading, unless a line says otherwise.

- Seen: a site is cut off while another's servers move. After a brief cut of their own, hosts take its old directory, and with outdated seeds had not found the moved servers after 20 s.
- Seen once: at `poll_ms` 5000, restarting originals that had dropped their copies' change did not make them wait, and `recover` exited 0.
- Seen once: with half of the originals on 0.3.0, after their copies began an era, no frames came, and `recover --trust-hosts` exited 0 without effect.
- `windows.py` at seeds 9101 and 9102 had 39 and 127 broken trials, at a load of 150 on 32 cores. The servers seemed to give no time, so no window could come. No logs were kept, and 20 later runs had none.
- Seen once: a server widened from 0.7 to 1.9 ms after three others rebooted (record seed 881014, with CORE, MORE and CLOCKS).
- An agent that restarts after a window has closed forgets how far that had to reach, so a second jump back may shorten it.
- After a short stay of the copies, originals may stay as wide as their notes.
- `Trust::era_` never falls, so a host that once saw a stray's higher era rejects the cluster until it reboots, unless the cluster has a later change.
- `Handbacks::count` leaves later votes out of the basis, though they can set the own site's median. Any error is tiny.
- A steerer whose counter runs 100 times too fast, with its majority nearby, may never wait long enough for a far site's reports.
- Not run: the reader's quick paths under steps of a real wall clock, XDP and IPv6.

## From the last tester of UTC

- Seen: a `refclock` with 100 ns of jitter, on a wall clock 0.4 s off, stayed `clock_moved` after one of three restarts of chronyd. Its samples are alike to seven digits, and `Gathering` looks for other signs only past half a second.
- Seen: UTC is refused for about 0.2 s, some 0.9 s after all servers thaw. Not traced.
- Seen: with `maxsamples 1` there was no UTC in 60 s, as in 0.3.0. Not traced.
- By reading, a compressed log of the next or the last day may hide a second timescale near midnight, so that `convert` doesn't ask which is meant.
- Not run: a chronyd without `-x`.
