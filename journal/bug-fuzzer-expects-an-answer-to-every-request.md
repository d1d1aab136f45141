# The fuzzer of the hosts' table expected an answer to every request

**Found by** CI, whose stage `fuzz` failed once. The end of its output named only the stage, so the fuzzers were run again
from empty corpora. Four minutes of each at CI's seed found nothing. Of the first 32 runs of 20 s at other seeds, `fleet`
failed in 5, and no other fuzzer in any.

**Cause.** The fuzzer's property was out of date. Since [a request to forget needs a ticket](bug-old-command-forgets-no-host.md),
one without gets no reply, on purpose. The fuzzer still demanded a datagram for every signed request.

**Fix.** It demands silence for exactly that request, and one datagram for any other. The input is kept in
`tests/fuzz/seeds/fleet`, so every run plays it. `.ci/run` now ends with the logs of the stages that failed.

**Cost.** None: the product is unchanged.
