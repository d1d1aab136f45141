# Trying to break the first fixes for 0.6.0

Three new testers, all models, each had about half an hour with one group of fixes. These fifteen stayed open at first. All have been mended since, and have files under `bugs/`.
The causes and rules here are the testers' own, from reading.

| case | new since 0.5.0 | cause | proposed rule |
| --- | --- | --- | --- |
| `brief_silence_forgets_slow_wall_clocks` | no | `ClockSample` forgets a host after a few seconds. | Keep the sample, aged, for the whole stall. |
| `wall_clocks_behind_the_backup_ignore_the_operator` | no | `Outlook::heed` uses only three agreeing hosts once the date is below a known frame. | Under a word, wait for the operator's clock there too. |
| `thawed_seed_is_believed_alone` | no | A thawed server says that it has a steerer until its own timer runs out. | Ask all before believing one server of a site that lists more. |
| `one_mended_wall_clock_leads_the_era` | yes | `EraFloor::of` takes an old frame's lead from one holder, and `keep_floor` then erases the majority's estimates. | One holder's lead erases nothing. |
| `one_slow_anchor_holds_back_the_era` | yes | `lead_of` takes the upper median of two anchors. | Let most servers' own estimates outvote the floor's lead. The lower median would err toward a wrong answer. |
| `takeovers_make_strays_outnumber_the_cluster` | yes | A change's number now skips by epochs, and hosts compare bare numbers across branches. | None yet. |
| `swapped_generated_values_pass_the_checksum` | no | A dump's checksum doesn't tie values to their rows. | Sum whole rows. |
| `repeated_restore_doubles_a_snapshot` | no | A restore passes for whole with too many rows. | Compare exactly. |
| `dump_of_named_tables_loses_its_past`, `dump_under_row_security_loses_its_past`, `rename_after_restore_loses_the_past`, `restore_in_another_encoding_loses_its_past` | yes | A sound restore can't be matched with its manifest. | None yet. |
| `unrelated_txn_column_stops_snapshots`, `dump_fails_beside_ledger_it_leaves_out`, `dropped_extension_breaks_owners_restore` | yes | Three new guards are wider than their purpose. | Narrow each. |

## Leads

- If a jumped host loses its page and its agent, the next list may call its wrong spans clear. That was seen in 3 of 120 sequences.
- Spare sockets may fill a slow link's queue, and crowd out heartbeats.
- When a site of one server loses its steerer, a few remote reads with a timeout of 50 ms fail.
- Repeated packets of `recover` each extend its ticket by 3 s, and a `recover` that a far wall clock had blocked began an era 15 s after it ended.
- Of 2,000 fresh seeds, two fail that pass on 0.5.0, and neither was traced: 613000638 on width, and 613001316 on refused reads.
- At level 4, constant changes of members widened a site's scope to 58 ms in six minutes.
- `utc convert` may use another era's entry after an outage of under 5 s.

## Open cases that stopped failing

`seed-41001665` and `linking-site-returns` passed after changes that were not aimed at them. Their bugs remain, and other seeds still show them, so each got such a seed.

## The second fixes

Four more testers, all models, had half an hour each. Every find is a case, and the README lists those that are open.

| part | finds | caused by the fixes | open |
| --- | --- | --- | --- |
| eras and `recover` | 6 | 5 | 1 |
| hosts and remote reads | 6 | 2 | 1 |
| UTC, ports and the library | 7 | 2 | 1 |
| PostgreSQL | 13 | 6 | 7 |

One fix that stays has caused a wrong answer: `challenges_disarm_the_sound_majority` was wrong in 1 run of 25 after its own mend. It needs servers and several hosts to freeze together. The bug that the
challenges closed needed one host's jump and an ordinary step, and failed 64 of 1,200 aimed runs.
