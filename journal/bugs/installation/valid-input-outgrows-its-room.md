# Daemons aborted on valid input

Found by three testers, all models: of stress (the first four), of the servers' core, and of outside things.

| how it showed | cause | now | case |
| --- | --- | --- | --- |
| A wall step aborted an agent whose region had a long name. | Its notes outgrew 1,216 bytes. The test of their size left two newer fields out. | They have 1,312. | `wall_step_aborts_agent_in_long_named_region` |
| Up to 41 sound anchors aborted together. | A report had 160 links, and a later list with no limit. | `body_of` drops links to former anchors until it fits. | `long_report_aborts_all_sound_anchors` |
| At level 4, every steerer aborted after some 200 regions had ended. | The table of scopes passed 64 KiB. | `check_scope_room` refuses the change. | `renamed_regions_abort_every_steerer` |
| `--site` with 1,000 bytes aborted the agent. | Only the file's names were checked. | It exits 2, as it [did for a while](../kubernetes/helm-long-node-name-stops-agent.md) for `--name`. | `long_site_name_stops_the_agent` |
| A dead anchor aborted the steerer of 96. | With long frames it counted both as answering and as out of reach. | One test decides. | `dead_anchor_crashes_steerer_of_96` |
| The first entry of UTC aborted servers at their limit of threads. | That thread started late. | It starts with the server. A late start of HTTP fails with an error. | `first_utc_entry_aborts_server_at_thread_limit` |

**Rule: each room is proved against a value that is filled through its own `fields`** (`tests/support/fullest.h`). A new field is then counted by itself, and a new list fails the test until it is given a limit.

**The table of scopes** needed more than a limit on ended ones. `recover` adds each voter that it removes to that table, and must never be refused. So a change reserves room for every member, and for both
lists of every scope. We thought of a longer count for later fields, which would have changed the format of every disk. A roster that 0.5.0 has already saved makes new scopes wait for room.

That check was later [replaced by longer counts](../../weighing-the-voters.md#room-for-the-table), so that no roster is refused.

**Cost.** At level 4, 256 servers in 32 regions are refused if nearly all names are very long. The paths of a software clock and a VMClock may have 362 bytes, where they had 458. Each server has one more idle thread.

**Quick tests.** `LargestMessages.*`, `AgentNotes.FitThePageWithEveryFieldFilled`, `MostAnchors.*` and `LargestTable.*`.
