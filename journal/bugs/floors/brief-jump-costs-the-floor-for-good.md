# A jump back and forward again costs a true floor

Found by a tester of the fixes to floors, a model. A host's clocks jumped back by 10 ms during an exchange, and forward 50 ms later. It stayed
20 ms wide, where 0.3.0 was back at 1.3 after 2 s.

**Cause.** The second jump erases [the mark](disproved-floor-is-used-again.md) before the next round. What is left is one reply that seemed 10 ms quicker, and a run in
which it really was gives the same readings. In that run the floor is too high, and using it again gives wrong spans.

**Open.** The rule stays, since the old one gave wrong answers and this costs only width. A request sent at the instant of the beat would seem slower
by as much, but only if the second jump has yet to come. And a late request passes for that: [one rule that took few such marks](jitter-restores-disproved-floor.md) restored a quarter of the wrong floors.
That fix can't help here, as it weighs the mark better and this run has none.

**Test.** `tests/cases/floors/brief_jump_costs_the_floor_for_good.py`, which is expected to fail.
