# Closed streams ended the segments' watcher

Found by a tester of outside things, a model. An agent was started with all three standard streams closed. After its death and a step, the segments still said "synchronized".

**Cause.** The watcher's pipe became descriptor 2, and a line of the log passed for the agent's end.

**Fix.** Both daemons first fill those descriptors, with the command's code. **Cost.** None.

**Test.** The case `closed_streams_end_the_segments_watcher`.
