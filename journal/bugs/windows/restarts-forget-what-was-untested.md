# Restarts forget what was untested

Found by testers, models, in three forms. Each made `order` prove a false order.

| form | what the next agent lacked |
| --- | --- |
| A lease with no base span lapses after a jump, and the agent restarts. | the lapsed span, which was only in memory |
| An agent drops its span after an unseen step of the wall clock, and restarts again. | the span at the last test, so a cut of 15 s got a margin of 0.25 ms |
| The clocks jump forward, and back while the agent restarts. | the highest counter that the last agent had seen |

**Cause.** A new agent worked out what was untested from the page's slots. With no slot, nothing seemed to be.

**Fix.** [One record](../../one-record-of-untested-reads.md) on the page has the untested reads. A new agent tests by its spans if the page has no others, and starts from the page's highest counter.

**Found on the way.** A scope's first span could bound a jump from before it, and so give another scope's old reads too small a margin. Only a span that is as old as those reads does now.
And a step of the wall clock after a lapse set the base span aside, and dropped the lapsed one.

**Cost.** The page grows by 4 KiB.

Tests: `restart_after_a_lapsed_lease_hides_a_jump`, `second_restart_forgets_the_margin`, `restarted_agent_forgets_a_jump_forward_and_back`, `Margins.*`, `Gaps.*` and the swarm's `draw_jumps`.
