# Checking the changed tests for 0.6.0

A model read each test, case, planted bug and model that was changed or deleted from 0.5.0 to c292474d, and compared each new case with the
script that first showed its bug. It had written none of them. It read them, and did not run them. Its own changes, to the tests of
`order`, the library and the stream, are not covered here. Of helpers that moved to `tests/cases/kit`, it compared only two.

## Weaker, or asking for something else

| change | verdict |
| --- | --- |
| Two tests of handbacks from forged addresses and sites asked that the true time wins. They now ask that none is taken. | **Weaker for availability.** One host key can now hold up a handback. The forged time is still not taken. |
| `backup_misses_longer_takeover` waits 100 s for reads, not 30, and falls back on the plain word. `backup_misses_waited_eras` uses that word on old disks. | **Looser in time.** Order is judged as before. It follows from the new refusal of `--trust-wall-clocks`. |
| `trust_wall_clocks_on_init_disks` and a test of `recover` expect that refusal, where they expected an era. | A changed promise (O12). The case still judges order after the plain word. |
| The table of `Decide` adds a term for the disks' age to its waits, and its word is 2 s old, not 1. | Still exact, but the waits that it allows are longer. |
| The audit's operator sets hosts' wall clocks back when `status` asks. | **A new step in the workload.** Without it a run stuck in a wait that 0.5.0 didn't have. No limit changed. |
| The simulator's operator has the true date on its clock. | No scenario has an operator whose clock is wrong. The table of `Decide` has. |
| `slow_wall_clocks_after_a_restore` and `time_resumes_ahead_of_the_date` wait 60 and 70 s for reads, not 10. | Stricter, since their scripts passed with no reads at all. The first now fails then, and the second sets no scene. |
| `window_starts_after_a_sync_with_far_servers` jumps 1.5 ms more after its wrong stamp. | The same judge and the same stamp, with a jump that is easier to notice. |

## As strict, or stricter

| change | verdict |
| --- | --- |
| Tests of transmit stamps and follow-ups, and two planted bugs, are deleted. | They went with their code. A new test asks that no follow-up is offered or sent. |
| The test of a dead neighbour sends a fixed number of datagrams, not until one is refused. | The same demand. It no longer shows by itself that the buffer was full. |
| Tests of `WallSteps` and `FirstPulse` assert the opposite of two unsound rules. | Stricter for safety. The cost of the second has an open case. |
| Fixtures give a host a span or an id; a simulated agent sees no steps while paused. | Closer to the real programs. |
| Planted bugs have new anchors. | Each plants the same fault, for the same test. |
| The upgrade test tries a higher level only if the releases offer different ones. | That still runs from 0.4.0, and there are three runs for one. |
| An open case must fail in the way that `open.toml` names. | Stricter. Nine left the list unchanged. The two that joined are new. |
| Version numbers, samples of 0.5.0, shared code, and additions to the models. | No check is lost. |
| The other new cases. | Over 90 equal their scripts but for imports and comments. The rest differ in wording, shared code or scene setting, and two no longer pass on an error. |

No judge and no existing scenario changed.

## The second fixes

Four models that wrote none of these changes read them, and ran nothing. [The judge's](aiming-the-swarm.md#the-judge) are listed apart. They found these weaker:

- `test_only_the_last_promotion_s_gap_is_reopened` commits once after its base backup. Its old scene is now refused, which the changelog says.
- `Decide.FollowsTheTable` expects a longer wait in two rows, and `hosts_ahead_test` allows a second for a challenge. Each follows a fix's cost.
- `noiseless_samples_keep_reference_wide` has noise until its scene is set. It had never set one.
- `takeovers_make_strays_outnumber_the_cluster` sets no scene if hosts that never meet the strays are past its limit too.
- The unit test of the deleted shelf is gone.

## The third fixes

Two models read each other's changes and the rest, and ran nothing. They found these weaker:

- `step_back_before_first_start_misplaces_xleave` allows 200 s for UTC to return, and not 25. It judges all reads meanwhile.
- Both `wall_step_on_two_sites` cases set no scene if they fail after steps over 150 ms apart, or a round trip over 80 ms. Those are the promise's conditions.
- `paused_server_obeys_a_lapsed_recover` waits 5 s for `status` to answer.
- One test of `Measurements` now declares its rate, and another judges the interval and no longer the state.
- `test_it_mends_what_a_clean_restore_left` now has to delete a gap first.
- Sanitizers have three times the usual time. `number-outlasts-a-step` needs a second edit to be caught.
- `first-choice-by-a-false-floor` is open at another seed, and its planted bug is gone with the code.
- Software clocks count their own steps. No test has the kernel count a real one.
