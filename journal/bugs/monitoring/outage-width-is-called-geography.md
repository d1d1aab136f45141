# An outage's width was called distance

Found by the tester who followed the manual as a user, a model. With round trips of 0.03 ms, `status` put 5.75 ms down to the distance between servers.

**Cause.** A server that took its time from another site booked the whole width as geography.

**Rule.** What an outage has left at the source is passed on as that.

**Cost.** None.

**Tests.** The case of this name.
