# Cold hosts backed off from servers that answered

Known from `first_span_after_handback`, and found again in the swarm, as `serverless-hosts-refused-just-past-3-s` and seeds 613001316 and 620000197. A host's first read came 3.2 to 3.6 s after the servers were back.
We had blamed the handback and the first span's hold.

**Cause.** A host that has never had time backs off to a round every 2 s, in case it is one of a crowd. With no servers in its own site it did so even while all its contacts answered at once, without time.
And each such round asked one seed, so one lost packet or one dead seed cost 2 s more.

**Rule.** Only silence or a pace is a reason to back off. A host that idle servers tell to wait asks once a period, like one that has servers of its own. A round that is 2 s from the next asks two seeds.

**Cost.** Three requests a period from each such host, while no site has time. A crowd that nobody answers sends one request a second for each host, where it sent half of that for its first 18 s.

**Tests.** The two cases; `Sites.HostsWithNoServersDoNotBackOffWhileOthersAnswerWithoutTime` and `Sites.OneDeadSeedCostsAHostThatHasBackedOffNoRound`.
