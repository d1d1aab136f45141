# Running only beside 0.6.0

**Problem.** Two known wrong answers came from 0.4.0, and both had been argued to have no fix while it was supported:
[its slow agents](bugs/upgrades/recover-overlooks-slow-agent-of-0-4-0.md), and [backups that missed its eras](bugs/upgrades/backup-misses-eras-of-last-release.md).
Dropping support in the manual would have left both. So whatever this release no longer allows for, it has to shut out.

## Who is shut out, and how it is known

| who | sign | why that sign |
| --- | --- | --- |
| a server from before 0.6.0 | Its datagrams have no hallmark. | It is in the signed header of every one. A dropped datagram is a cut, which every argument already covers. |
| a command from before 0.6.0 | Its requests bear no pass. | They were exempt from the check of their address, so a recorded one got its whole reply anywhere. |
| an agent of 0.4.0 | Its request names a machine and a site, and has no attendance. | Its version is only on a card, which its first request lacks. The lab's flood names no site, and so costs a server what it did. |

Such an agent still gets a reply, with no time in it. Its own span then still counts against an operator's word, and its card lets `status` name it.
I thought that enough, but the case showed that an agent sends no card before its first sync. So servers also log its address, once a minute.

**Wrong guess: the responder is the only place.** Under XDP the kernel answers any request that has a pass, and decoded nothing else.

| option | outcome |
| --- | --- |
| Require a ticket in the kernel. | A ticket lies in `draw`, which 0.4.0 fills with random bits. |
| Change the pass. | Agents of 0.6.0 would all fall to the slow path in the middle of an upgrade. |
| Grant no lease while an old agent has been heard. | The kernel answers its first requests before the server hears of it, and one stray host would slow a whole site. |
| **Find the count of the request's later fields.** | Taken. It is one load for most requests, and six with a card. A test compares it with the decoder on 192 shapes. |

Remote reads with the library of 0.4.0 are still answered. They keep no span, so they don't bear on `recover`, and the manual promises that programs go on reading.

## Disks from below level 3

| option | outcome |
| --- | --- |
| Refuse the file, as a study proposed. | Stored data must open. A running cluster at level 2 would also lose its servers one by one. |
| Let `--no-host-survived` vouch for it. | Under 0.6.0 that word is true of a backup too, and then waits 18 minutes more. A script that gives it would have become less safe. |
| A new word. | A server of 0.6.0 rejects an unknown one, and it would be an eighth. |
| **`--trust-wall-clocks`.** | Taken. At those levels it already said that the disks are no backup. It is refused if a host or `admin.toml.seen` shows a missed era. |
| Raise the level unasked. | Not built. It would change the floors from coordinates with nobody's knowledge. |

The price: a backup from below level 3 that has missed an era is useless, and a cluster that stays at level 2 needs an operator after each power cut.

## What was kept

A roster of level 1 or 2 still means what it did: sites of one server are unmasked at level 1, and floors are chords. Servers of 0.6.0 read it so, and all must agree.
The three checks of what each level may be changed to became one: level 1 takes nothing but a rise.
An agent still doubts the byte that a server of 0.4.0 sets for another reason, since a stray of that release may be switched on at any time.
A site's new era at level 4 still takes the cluster's number where it can, which remote reads with the library of 0.4.0 need. A study's patch deletes that, but it changes how scopes wait.
Servers still listen for two of the longest polls that they know of, which also covers most spans that an old agent holds from before the upgrade.

## Checks

The simulator's digests were compared with 0.6.0's for 18 seeds at each of levels 3 and 4. Two things change them: the version on each host's card, and that a vote's payload is now compressed like any other.
With those two undone, all 36 were the same.

**A port that could not fail.** The case of the old backup now goes by way of 0.6.0, whose agents keep a file. That showed the missed eras, and 0.6.0 passed. With the files deleted, it is 88.9 s out of order.

## What a reviewer found

The reviewer was another model.

**Real agents under XDP.** Agents of 0.4.0, 0.5.0, 0.6.0 and this release synced with a server of 0.6.0, which was then upgraded, given a veth, and flooded so that it gave leases. Their recorded requests were sent again, eight times each.
The kernel answered none of 608 from 0.4.0, and 91% to 94% of each other release's. The agent of 0.4.0 widened to 4.7 ms in 13 s, and the others stayed under 0.1 ms.

**Cases that had lost their trigger.** With 0.6.0 in the place of 0.4.0, no test met a server that sets the byte `own_scopes` for another reason, though agents still guard against that.
`upgraded_agent_lists_doubts_as_at_level_4` is back, by way of 0.6.0, and fails without the guard. The two cases of `old_strays.py` have their strays of 0.4.0 again. They pass without that guard, so they check only that such strays cause no disorder.
Nothing tested any more that the time under an agent of 0.4.0 is never listed as clear, though such an agent may still be the last to have written a page. That case is back too, as `agent_of_0_4_0_keeps_no_list`, and fails without its guard.

Four cases were written for quirks of 0.3.0, and the code for those was gone. What they still did, others do, so they were deleted.

| deleted | its quirk | what covers the rest |
| --- | --- | --- |
| `stray_of_last_release_takes_commands` | a server tells no history | `recovered_stray_captures_commands` |
| `upgraded_stray_beats_cluster_of_last_release` | the same | `command_prefers_stray_to_cluster` |
| `move_after_rollback_makes_strays` | the same | `move_during_upgrade_makes_strays`, and the rollbacks of `tests/upgrade/rolling.py` |
| `upgrade_unpins_old_site` | an anchor says falsely that it lags | `tests/upgrade/rolling.py` |

The other cases that mix in the last release have lost their first quirks too. They stay, since each tries a command, a file or a procedure across two releases, and can fail there.
