# Servers forgot, capped or miscounted the clocks that showed theirs to be slow

Found by the testers of the core's fixes, of the core and of the operator's tools, all models. Five cases sent stamps back by an hour or two after a restore, and two held an era back for nine hours.

| case | cause |
| --- | --- |
| `brief_silence_forgets_slow_wall_clocks` | A host's clock was forgotten after 3 s. |
| `wall_clocks_behind_the_backup_ignore_the_operator` | Below a known frame, only three agreeing hosts counted. |
| `half_of_the_hosts_cannot_show_slow_clocks` | Without a word, anything short of most hosts could only double the wait. |
| `takeover_ends_the_wait_for_slow_clocks` | The same, and one process alone had the operator's clock. |
| `scope_era_ignores_the_operators_clock` | A scope's word carried no clock. |
| `one_fast_host_holds_back_the_era` | The steerer took the highest of the servers' own medians. |
| `mended_operators_clock_still_holds_the_era` | A former steerer kept sending the old reading. |

**Rule.** The servers share [one sample](../../the-floor-of-an-era.md#one-sample-of-other-clocks) for the whole outage, in which a clock's newest reading stands until the next. Every scope's era
waits out all of its lag behind that, with a word or without.

**Cost.** One fast host of two now holds an era back until its clock is set, or the operator gives `--trust-wall-clocks`. Servers whose clocks have gone back must be set, unless three hosts agree. In an outage, each server sends up to 20 more datagrams a second.

**Its tester,** a model, then found these:

| case | rule |
| --- | --- |
| `one_slow_host_speaks_for_its_address` | Of the machines behind one address, the furthest clock counts, until it has been silent for a minute. |
| `mended_host_holds_back_a_sites_era` | While the cluster has frames, its time serves in place of the hosts' clocks, which they no longer tell. |
| a lead that it withdrew | Only `--no-host-survived` lowers the operator's reading. |
| `countdown_to_an_era_stands_still` | A bound that can't end the wait doesn't shorten the count. |
| `refuted_down_for_begins_an_era` | It takes most servers' clocks to bear out a `--down-for`. |
| `replaced_hosts_hold_back_the_era` | None. Fast hosts that return at new addresses look like right ones that fall silent while slow ones arrive, so the era waits. |

**Left.** If all servers restart at once, they must hear the clocks again. Beyond 31 hosts, "half" is half of a sample.

**Tests.** Those cases; `OtherClocks` in tests/quorum/floor_test.cc; the table of `decide`, whose row for the doubled wait now demands the whole one.
