# Conversions crossed a step that the agent had not heard of

A tester of the clients, a model, found it twice on real processes. Bounds missed the time by 6 ms after an agent of 0.6.0 was replaced in a cut, and by 976 ms at the rise from level 4.

**Cause.** The agent kept the time of a scope's last step as 0 until it heard of one, and 0 means that there was none.

**Rule: "not known" is the default.** The time is optional, and only a server's answer for that scope gives it a value. Answers of level 4 don't, since that level tells of no steps.

**Looked at too.** A server that takes a scope's time from hosts already counts that as a step. On the wire, 0 still means "never", since servers of 0.7.0 send that.

**Cost.** A new agent converts no stamp of a site or region until its first sync there.

**Tests.** `upgraded_agent_converts_across_a_resume` and `rise_from_level_4_converts_across_an_era`.
