# A server's own stalls passed for the silence of others, or for a disagreement of hosts

Two testers found these on real processes. Both were models.

| what showed | cause |
| --- | --- |
| One upgraded server of five raised the feature level at once, and shut out the other four. | It took the time of a member's last answer, which leaves out stalls, from a time that counts them. After 3 s of stalls in its life, every member seemed silent. |
| `recover --trust-hosts` said that two sound hosts disagree. | Their readings were dated as of the last event, and aged without the stalls. |
| `recover --no-host-survived` was taken beside a host that read, once in 70 tries. | Fresh requests looked late for the same reason. They were dropped, and the host's entry lapsed. |
| `key rotate retire` cut off a live host. | The list of hosts counted the servers' pause as the host's silence. |

**Rule: silence is measured while awake, and a reading ages by the counter.** `AwakeTime` is a type of its own, so the compiler refuses the first mistake. A late request still shows that its host reads.
A pause of over a card's period starts the listening for hosts again.

**The same mistake elsewhere.** The readings of hosts' wall clocks aged without the stalls too. And the delay of a packet counted as zero, which was the untraced known issue K54: a replayed request, or a
late answer to a heartbeat, made a sound host look slow. A watch now carries how far its readers may lag, and two hosts disagree only by more than that. The scenario had the false refusal in 13 of 60 seeds, and now in none.

**Not done.** The timeline of a server's waits, `Presence::steady`, counts stalls up to 2 s, and still shares `LocalTime` with the counter.

**Cost.** Hosts that ask different servers must be further apart, by a round trip of those servers, before `--trust-hosts` is refused. Two messages have one more field, which is blank while frames come.

**Tests.** `paused_canary_raises_the_level_at_once`, `stall_makes_two_sound_hosts_disagree`, `word_is_taken_beside_a_host_that_reads`, `paused_servers_let_retire_cut_off_a_live_host`, `seed-142029646`,
`FeatureLevel.StaysThoughTheSteererHasOftenBeenPaused`, three of `Watch.*`, and `Table.TheServersOwnPauseIsNoSilenceOfAHost`.
