# Agents of 0.6.0 heeded every repeat of a challenge

A tester, a model, found it (K134). After a contested vote, sound agents of 0.6.0 reported 25 or 26 jumps, one in each round. New agents reported one or two.

**Cause.** An agent ignores a repeated challenge until a server has a new oscillator. But after a jump it forgets the oscillators of the servers that had not yet answered, and takes their next replies for reboots.
Each challenge that it heeds is such a jump. Later agents are stopped by another rule: they ignore a challenge while answers test their span.

We first guessed that the old agent lost its old vote, and was then challenged for the servers' own span. That span holds both sides, and can't be challenged.

**Rule: a server doesn't challenge an agent of 0.6.0 that reads a wider span than it hands back.** It has given its span up already. Sending such agents no challenge at all would leave those that jumped wrong.

**Cost.** While it still has that old vote, such an agent gets no challenge for a second step. A request shows what it reads only in the cluster's scope. So by reading, one that is no wider there than before, as in a far site, may still report repeats.

Tests: `challenge_repeats_on_agents_of_0_6_0`, which now shows one jump for each host, and `Responding.AnAgentOfRelease060IsChallengedOnlyUntilItHasGivenItsSpanUp`.
