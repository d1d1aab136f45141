# The fuzzer of the hosts' table got no answer to a request

**Found by** CI, whose stage `fuzz` failed once. The end of its output named only the stage, so the fuzzers were run again
from empty corpora. Four minutes of each at CI's seed found nothing. Of the first 32 runs of 20 s at other seeds, `fleet`
failed in 5, and no other fuzzer in any.

**Cause.** Since [an earlier fix](../upgrades/old-command-forgets-no-host.md), a request to forget that had no ticket got no reply.
The fuzzer demands a datagram for every signed request.

**A wrong guess.** We took the fuzzer to be out of date, and let it expect silence there. It was right:
[the silence broke the last release's commands](../upgrades/old-command-fails-once-a-host-has-moved.md). That fix put the product right,
and the fuzzer is as it was.

**Test.** The input is kept in `tests/fuzz/seeds/fleet`, so every run plays it. `.ci/run` now ends with the logs of the stages that failed.
