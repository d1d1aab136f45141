# What the control thread may wait for

A control thread that stalls for `takeover_ms` loses its office or its anchorship. So it waits for nothing
but its own poll. These choices were reasoned, and their alternatives were not timed. Tests hang the disk
and block the log; none yet shows the order of draining and timers.

| it must not wait for | usual way | instead |
| --- | --- | --- |
| a reply thread | a mutex around the newest `Service`, or `atomic<shared_ptr>`, which libstdc++ builds on a lock | three slots for each reply thread, swapped by one atomic exchange. Reply threads have the lower priority, so they are the likeliest to be descheduled while they hold a lock |
| handbacks | a wake-up for each | a queue of 64 that drops, looked at every 5 ms, and only while handbacks are wanted |
| the disk | | a thread of its own |
| the log | `write` to stderr, which blocks on a full pipe or a slow disk | [a queue that drops and counts](nothing-on-the-side.md); the main thread reads key files |
| the note | write a file and rename it, on every frame | two `pwrite`s into one open file on tmpfs: the spare slot, then the pointer |

**Its own delay is not silence.** After a pause, timers are overdue while the heartbeats that would cancel
them lie in the socket. Draining first is not enough, since the pause may come just after the drain. The
loop reads the clock, drains, and then runs a timer only if it was due by that earlier reading.

**A rename that was never synced.** A process killed between its rename and the folder's fsync leaves a
record that the next process can read, but that a loss of power would take back. So a start fsyncs the
folder before the note may vouch for the disk. If that fails, the server starts as a new incarnation.

**`SO_REUSEPORT` hides a second server.** Two processes of one user can share a port with no error, and
each gets part of the traffic. The server first binds the port once without that option.

**A check that missed its bug.** The test that kills a note's writer at random moments missed the planted
bug "write in place" on a loaded machine, and once it waited for the writer to start, still needed 13 to
175 kills to hit it. A second test now builds that state directly.
