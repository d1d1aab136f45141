# Breaking the hosts' fixes

A tester, a model that wrote none of them, tried the fixes to hosts that followed 0.4.0. It used real processes on software clocks, on a
crowded machine, and compared with 0.4.0. The machine's own clock was never stepped, so a SIGHUP stood in for the kernel's alarm.

## Found

| case | what happened | 0.4.0 | now |
| --- | --- | --- | --- |
| `window_after_unseen_step_has_no_start` | After a freeze and a step with the agent down, the window began in 1970. It voided all of the host's stamps, in saved lists too. | began at the last sync | mended |
| `lost_span_is_listed_as_clear` | A suspend before the next sync, or a resume from an older image of memory, left wrong stamps in clear time. Both false orders were proved. | had no list | mended |
| `pair_trusts_a_list_with_a_gap` | `--pair` proved a false order by a stamp 6 s ahead, though the ledger showed that the host had lost a list. | had no list | mended |
| `lost_list_hides_a_jump` | The same, with no other stamp of that boot in the ledger. | had no list | [an assumption](a-list-of-doubtful-windows.md#why-a-lost-list-can-hide-a-jump) |
| `agent_beside_a_server_clears_a_freeze` | Two sites' servers froze for 2 s, and agents at second addresses of their machines bore the step out. 5,483 reads were out of order, and none with the servers' addresses. | wrong at any address | [mended](hosts-bear-out-a-step.md#which-agents-are-hosts) |
| `step_at_a_slow_poll_refuses_reads` | A small step refused reads beside a running agent. | refused none | [mended](bugs/steps/steps-that-no-handle-saw.md) |
| `silent_fallback_leaves_receiver_unused` | With a sound receiver and an NTP server that never answers, a server that started after chronyd had no UTC after 20 s. Nothing in the code ends that wait. | good after 3 to 4 s | open |

### A list that may be incomplete

It still proved things, in three ways, and one is left.

- **A lost span.** The simplest rule was to begin the list anew, as at a reboot. But nobody can save a list before a live migration, so each would
  cost all earlier proofs. The agent instead adds a window from the sync before the break to the sync after. Until then the page's list is marked
  as incomplete, so a restart in between loses proofs and no window. A stamp that had jumped forward past that window's end still escapes.
- **A lost list, which the ledger shows.** A whole ledger already failed on any unlisted event, and `--pair` now looks at the host's other events too.
  Events after the last list don't count, or no ledger that is still growing could be asked about.
- **A lost list, which it doesn't.** A rebooted host knows nothing of its last boot, and a jump has no limit, so no rule on values can find the stamp. It takes a boot id in each record, or a list on disk.

The first scene for a lost span proved no false order, and no true one. The window from 1970 had hidden both.

### Steps beside a running agent

Of 20 steps, this many refused a read. A refusal lasted until the agent had woken: 19 to 514 µs.

| host | step | now | 0.4.0 |
| --- | --- | --- | --- |
| default poll | 5 ms back | 0 | not run |
| default poll, servers down | 5 ms back | 7 | not run |
| poll of 2 s | 5 ms back | 14 | 0 |
| poll of 2 s | 2 ms forward | 10 | 0 |
| poll of 2 s, with 0.4.0's library | 5 ms back | 0 | |

A reader takes a slot over 400 ms old for a sign that no agent runs. To mend that, the slot must say when its agent is next due, which widens the
time in which steps can hide, or the agent must wake more often. The second was built afterwards.

### The other two

A server knew a machine by its IP address. Requests carry a boot id, but servers didn't tell each other theirs.

To ignore an NTP source that has no sample would free the receiver. But a source that has replaced a dead one has none either, and the dead one may
have numbered pulses before a step. That was not tried, and the wait was left.

## Held

| what | trial | result |
| --- | --- | --- |
| many windows | 2 runs of 38 jumps, from 300 ms back to 900 ms forward, with restarts and steps before the sync | 31 and 32 windows, and `why --json` had as many. None of 76 false orders was proved, by this `order` or 0.4.0's. 61 of 74 true ones were. |
| lists as people save them | 96 variants, as CSV and JSON Lines | 43 gave the same result. The rest were refused, or left the order unproved. |
| ids | 600 small ledgers of text ids, UUIDs and integers, in three nanoseconds, by `file`, `seq` and `after` | All matched a naive judge. |
| remote reads | 4 runs of 70 s on three sites: swapped and lying servers, reboots, cuts, slow replies and a withdrawn unmasked site, with a fifth of packets replayed | 17,197 remote reads, and none out of order |
| `Ballot` | read for a stale, repeated, foreign or single vote | None was found. |
| every machine steps by 1 s | two sites; 4 times each at polls of 0.2 and 2 s, and with three of four agents of 0.4.0 | No era ended. All were narrow in 0.3 to 0.6 s, and in 1.7 to 2.3 s at the slow poll, much as in 0.4.0. |
| only the servers step | 4 times, beside six hosts | narrow in 0.4 s, as in 0.4.0 |
| all servers reboot | 4 times in a row, in two and in three sites of few hosts | No read was out of order. The first two took 1.8 to 2.0 s to narrow, against 0.7 to 1.3 s, which fits the wait for other sites' hosts. The third took 8.5 s against 0.9 s, and the fourth over 7 s in both releases. That was not traced. |
| `ATTACH` two levels down | 16 ways, beside an open transaction with a generic plan | 4 were refused and then repeated. Every count was right, and `lock_timeout` was restored. |

## Not reached

Steps by a real chronyd, a VMClock device or its stand-in, lists in narrower scopes, sites of over 60 hosts, a rolling upgrade of servers during a step, and `ATTACH` on a standby or under load.
