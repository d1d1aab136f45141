# One release runs beside this one, and all stored data opens

**Problem.** The manual said not to skip a release, yet 0.4.0 kept code for running beside each of 0.1.0 to 0.3.0. A review
counted about 270 such lines. They sat where mistakes cost most: a second definition of the two-source rule, a way to
obey a request without its ticket, and commands that ranked servers without a history. Four known issues came from
them. CI built three old releases, and 22 cases needed one.

**Decision.** Two promises, with different proofs.

| promise | reaches back to | proof |
| --- | --- | --- |
| programs run together | the last release | `tests/upgrade/rolling.py`, on a build of that release |
| what outlives a reboot opens whole | every release | samples: `tests/formats` reads them, and `tests/upgrade/stored.py` runs clusters on them |

A reboot is the line because everything in memory may be lost anyway, and the product must already be right then. So a
note or a page of 0.1.0 now counts as lost. That costs a cluster which comes straight from 0.1.0 a wait of 18.5 minutes: its disks
don't say how the wall clocks stood, so `--trust-wall-clocks` is refused. `stored.py` sees that countdown begin, and doesn't wait for its end.
The product and the chart lost about 290 lines, net.

## Options

| option | outcome |
| --- | --- |
| keep everything | Each release adds a pair to test. One of the four issues had no fix while 0.3.0's requests were obeyed: [two runs look alike](bugs/upgrades/old-forget-replayed-after-restart.md). |
| also drop the readers of old disks | Not tried. Backups and the files from `init` outlive releases, and can't be replaced. |
| keep building old releases to prove that their data opens | Three builds, for what 90 small files show. A build proves more only when old code must run. |
| samples, read by unit tests alone | What 0.4.0 had. It never starts a daemon on them, so `stored.py` founds, recovers and raises the level on each release's disks. |

## What meets an old program now

Deleting a branch leaves its input to some other branch, so each needed an answer.

| input | answer |
| --- | --- |
| a server that tells no history | Commands count it as silent, and name the cause if no other answers. Taking it for an empty history would have let an old stray be ranked again. |
| a request to forget a host, with no ticket | It is answered, and not obeyed. |
| a page of format 1 | Readers refuse it, and an agent blanks it. |
| a chart from before 0.4.0 | `helm upgrade` fails. Only deleting `old-founding.yaml` would have let a rollback found the cluster again, silently. |

Dropped fields keep their places in the encodings, since 0.4.0 reads them.

## Wrong guesses

- **The list was not complete.** Searching for release numbers missed what spoke of "an older agent" or "not told":
  cards without a serial, a half-width worked out from a request, `HostReply::accompanied`, an offer to recover without
  its roster, and the agent's reader of 0.1.0's page notes.
- **Some of it only looked old.** A daemon also locks the folder itself when it can make no `.lock`. The chart's Service
  `RELEASE-published` is what lets pods believe DNS. An offer's era is the timekeeper's, so I kept the check that allows for 0.
- **A new `init` is no way to begin a mixed cluster.** With level 3, 0.4.0's servers take no part in it. One case then set no scene.
  Mixed clusters are now laid out by the last release, as real ones are.
- **Samples fix addresses and keys.** Two runs of `stored.py` on one machine met, and one's `found` reached the other's servers.
  It now has a network namespace of its own.
- **The old rolling test never ran an old program.** It loaded the old library under a reader that was built against
  today's header. The reader is now also compiled against 0.4.0's, and runs with both libraries.

One branch is left. A request for a change with no epoch skips the check against disks that have gone back. Only commands before 0.4.0
send one, but some twenty tests of replays build theirs that way, and an epoch could fence those for the wrong reason.

## The cases

Seventeen remain, on 0.4.0 or on a sample. `old_stray_hides_cluster_without_steerer` is now right, since its stray tells a history.

| deleted | why |
| --- | --- |
| `old_forget_replayed_after_restart` | No command sends such a request. A unit test shows that none is obeyed. |
| `backup_misses_eras_of_last_release` | Only 0.3.0 begins such eras. The steps from older releases end with a new backup. |
| `upgrade_leaves_offset_125ms` | It rolled from 0.2.0. A disk that 0.2.0 saved in that state is now a sample, with a test. |
| `helm_rollback_founds_again_without_policies` | It tested the deleted webhook. |
| `helm_rollback_to_last_release_founds_again` | It looked for a command that only 0.3.0's chart has, so on 0.4.0 it could not fail. `helm_rollback_founds_again` covers this chart. |

## That the tests can fail

| planted | caught by |
| --- | --- |
| a converted disk names the wrong configuration | three tests of samples, and `stored.py` |
| `admin.toml.seen` 1 loses its era, or `admin.toml.latest` its count | `Used.WhatCommandsHaveSeenIsKept` |
| an ended region's rows count as unknown | `TheRowsOfAScopeThatHasEndedLeaveTheOffsetSmall`. It misses a smaller error, of the slew since the end, which is within its 5 ms |
| the page's scope key changes | `Used.APageKeepsItsSpansScopesAndUtc`, and `rolling.py` with 424,993 refused reads |
| a request with no ticket is obeyed | `Table.ForgetsOnlyOnARecentTicketOfItsOwn` |

Unplanted, `rolling.py` went up, back and up again, and then to level 3. On eight servers it recorded 728,333 reads, and on
three 564,333. None was refused or out of order, and the widest half-width on a page was 0.12 ms.
