# The example's shard exited when clients piled up

Found by a tester of the clients, a model. With 1,024 open files, about 260 clients, or 345 retries of a read of a locked account, ended the shard and lost its commits.

**Cause.** Any error of `accept` ended `main`. A session that waited for a lock never saw its client leave.

**Rule: no failure of one connection ends the process, and a shard takes no more connections than it has descriptors to serve.** A wait for a lock, or for another shard, looks each second whether its client has left.

**Not chosen.** Ending a wait as soon as the client closes: `echo ... | nc` closes its half at once, and still wants the answer. Leaving a crowd in the listen queue: a session's link to its own shard would wait behind it for good.

**Cost.** Beyond 336 connections, with two shards and 1,024 files, clients and other shards get an error.

**Test.** The case `shard_exits_when_clients_pile_up`.
