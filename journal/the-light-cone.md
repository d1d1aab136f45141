# Waiting only for the light cone

**Problem.** A commit wait is twice the half-width, and across distant sites nine tenths of that width is geography. No
protocol can halve it.

**The idea.** An effect of a commit can't reach another site sooner than light does. So a commit could be acknowledged
that much earlier, and every stamp that it *caused* would still be higher. This is Lamport's Strong Clock Condition,
with the least travel time between sites in it.

**What it would gain.** It was modelled on the simulator's spans, and never built. In `harrowgate-floors` the worst wait
fell from 5.35 ms to between 2.3 and 3.0.

**Why not.** It orders cause and effect, and no longer all events. Two commits in different sites, one acknowledged
before the other began, could be stamped up to 2.8 ms out of real order. "Which came first" is what this service is for,
and an auditor with a clock at each site would see it answered wrongly.

**What shortens the wait instead** is the operator's to choose:

| change | gain |
| --- | --- |
| give the sites coordinates | a wait of 8.4 ms becomes 4.7 |
| `anchor_sites` as well (modelled) | New Jersey's median falls from 2.6 ms to 0.5, at Chicago's cost |
| a quicker circuit for the servers' packets alone (modelled) | the headline half-width falls from 2.68 ms to 1.35 |
