# Remote reads in an unmasked site waited for far sites

Found by a tester of the fixes for hosts, a model. [One of those](thawed-seed-is-believed-alone.md) caused it. An unmasked site had two sound servers, and the other sites were 80 ms away. With a timeout of 50 ms, 30 of 40 remote reads failed.

**Cause.** Each read had the roster vouched for, though two votes need no declaration. The other ten reads showed a second fault: tries added up over reads that ended before the far replies came, so those servers passed for silent.

**Rule.** A remote read takes two votes if it can, and canvasses only for a lone one. A reply that comes after its read has ended starts the count of tries anew.

**Cost.** The first read after a site is down to one server waits 10 ms more. A read that rests on one server still needs a timeout that reaches a majority.

**Tests.** `unmasked_remote_reads_wait_for_far_sites`; `Remote.TwoServersOfAnUnmaskedSiteNeedNoOtherSite` and `Remote.ServersThatAnswerAfterEachReadHasEndedAreNotSilent`.
