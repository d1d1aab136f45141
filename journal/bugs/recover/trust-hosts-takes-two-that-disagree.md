# `--trust-hosts` took two hosts that were 300 ms apart

Found by a tester of the core, a model. Each was under 2 ms wide, and they stayed out of order afterwards.

**Cause.** The watch kept only the middle of each span, and objected only past twice the refusal limit.

**Fix.** A request and the reply that it echoes bound a host's time from both sides, whatever the delays. A server
that hears just two readers compares those bounds, and tells the steerer if they miss.

**Cost.** Two hosts that ask no common server are still compared only by the old limit.

**Tests.** The case `trust_hosts_takes_two_that_disagree`, and `Word.ThatTheHostsAreRightIsRefusedIfAFollowerHears*`.
