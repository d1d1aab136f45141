# Remote reads timed out for good once the seeds had been replaced

Found by a tester of the library, a model. A handle followed the replacement of all its seeds. Then two threads read at
once, and every later read timed out.

The second thread got a new session, which knew only the dead seeds. It ended last, and so was the one that every later
read took. [One memory for each handle](../strays/remote-read-believes-strays.md) fixes it.

`Remote.EveryReadOfAHandleKnowsTheServersThatAnEarlierOneFound` and the case `remote_read_stuck_on_dead_seeds` show it.
