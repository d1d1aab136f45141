# A reload ended the segments' watcher

Found by a model that reviewed [the watcher](segments-miss-a-step.md), before any release had it. After `kill -HUP $(pidof spanclock-agent)` and a later kill of the agent, the segments stayed "synchronized" through a step back of 1 s.
`systemctl kill -s HUP` also signals every process of the unit.

**Cause.** The watcher is a fork of the agent, so it has the same program's name. It unblocked every signal, and SIGHUP then ended it, with nothing in the log.

**Fix.** It ignores SIGHUP. That costs nothing.

**Test.** The form `reloaded` of `segments_outlive_a_killed_agent`.
