# `hosts --forget` exits 0 though a silent server keeps the host

A tester of the operator's tools, a model, saw it in the code. With one server of three paused, six hosts of six were listed again when it resumed. 0.3.0 has the same code.

**Cause.** The command tells only the servers that answer, and warns of the rest.

**The first attempt, which was undone.** It exited 3 while any member was silent. Another model showed the cost. A server that is down comes back with an empty list, so the repeat exited 1 with "no silent host is named",
and a script that worked with 0.3.0 failed whenever a server was down. That is the commoner fault, and the command can't tell it from a cut. Nor can it tell a repeat from a misspelt name,
since nothing remembers a forgotten host. A cure needs the servers to keep those, and pass them on.

**Rule.** Each server that hears the command remembers when it retired each host. A census leaves out a silent host that nobody has heard since, and has the other servers forget it.
A `duplicate` that still runs is not covered, nor a host whose retirement was heard only by servers that have restarted before the next census.

**Cost.** One field more in a request and in its answer, which 0.5.0 skips.

**Tests.** The case `forget_misses_cut_off_server`, and `Servers.AServerThatMissedARetirementLearnsOfItFromTheOthers`; `repeated_forget_is_refused` fails with the attempt.
