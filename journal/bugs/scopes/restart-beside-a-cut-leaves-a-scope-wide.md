# A restart beside a cut leaves a scope wide

**Open** (K91). Found by the swarm, and sorted out by its tester, a model. The steerer restarts for 0.2 s while another of three servers is cut off. On 0.5.0 a scope then had 1.25 ms, where the judge allows 1.13.

**Cause,** by reading. The restarted server votes while the other is away, so frames count as lost. A proposed rule is to give the credit when that one returns.

**Test.** The open case `restart-beside-a-cut-leaves-a-scope-wide`.
