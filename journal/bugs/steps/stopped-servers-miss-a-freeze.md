# Daemons keep their time across steps that they did not see

Found by the reviewer of the design, a model.

While servers were stopped or paused, or an agent was paused, the machine froze for 50 ms, and its wall clock was set right and then stepped back. The daemon saw only a step back, and reads were 49 ms out of order.
A starting agent also published the old span once before it looked at the steps.

Readers, agents, servers and the simulator each had their own idea of whether anybody was watching. All now ask `may_hide_a_step`, and so do a server's reply threads. The sum is read in one piece with the counter.
A server stays in doubt for the usual 250 ms, so that frozen peers can't hand the wrong time back, and then drops its time.

The cost: any step of a stopped server's wall clock costs as much as its reboot. That alone would have ended `recover --down-for` after a stop of days on machines whose clocks are stepped, which
`time_resumes_ahead_of_the_date` plays. So at first, spans that were unreadable anyway were shelved for a long word to take up. [That was wrong](frozen-servers-resume-below-later-reads.md).
We rejected allowing any change that drift could explain, since two steps can add up to that too.

Steps that cancel exactly, or all fall within 0.4 s of a daemon's last look (K26), still pass. Such a run shows a process the same clocks as one with a single step of that sum. Only dropping the span at every step would cover it.

Tests: `stopped_servers_miss_a_freeze`, `paused_servers_miss_a_freeze`, `paused_agent_misses_a_freeze`, `restarted_agent_revives_a_span` and its scenario, `AfterAStep.ThatNoProcessSaw*`.
