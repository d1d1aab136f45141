# A server's move failed a steerer's first change

A tester of the commands, a model, saw once that the first `settings set` after founding exited 3 with "no steerer can tell whether this change was made", while servers
announced their addresses. No release had that check.

**Cause.** A steerer says since which version of the roster it knows the request behind each change. It took the version at the first request that it got. A move
between the command's look and that request had raised it.

**Fix.** It takes the version that it began its term with, since every later change is its own.

**Cost.** None.

**Test.** The case `move_fails_first_change`.
