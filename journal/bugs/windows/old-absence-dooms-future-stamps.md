# An old absence makes a sound host's future doubtful

Found by a tester of the core, a model. Our fix for `restarted_agent_erases_a_noted_jump` caused it.

A host left its region. Its agent was later stopped for 20 s, and synced again. Restarted without its page, it listed the next 18 s as doubtful.

**Cause.** An absence is noted in every scope of the agent's file, but a sync clears it only in those that have a span. The next agent took the largest, which was that of the region.

**Rule: it takes the least.** No scope's is ever below the last agent's own figure, so nothing that is untested is lost. It costs nothing.

Test: `ReachFile.AScopeThatWasLeftKeepsNoAbsenceAlive`.
