# Two followers that were cut apart looked healthy

Found by a tester of the fixes to UTC and monitoring, a model. `status --check` passed. Stopping the steerer then left
none, and hosts reached 9.8 ms.

**Cause.** Health knew only each server's link with the steerer.

**Fix.** `status` and `member wait-to-stop` ask each server to call all others, with a message that every release answers. A pair that
hasn't heard each other after 0.9 s is cut, and gets a warning. The check fails, and a server waits to stop, if its stopping would leave no
other in direct reach of a majority. Other cuts only warn, since relays are meant to ride them out.

**Cost.** Those commands take a round longer, of 75 ms, and make each server send a packet to each other. Calling all the time was
rejected: it is n² traffic that no election needs. So the metrics don't show such a cut.

**What is left.** A cut between a host and one server of its site is not seen. A host asks only as many as it needs.

**Tests.** The case `followers_cut_apart_look_healthy`, and `Stopping.AServerIsNeededIfNoOtherReachesAMajority`.
