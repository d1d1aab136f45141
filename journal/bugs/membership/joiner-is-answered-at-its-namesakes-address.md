# A joiner was answered at the address of a removed server of its name

Found on real processes by a tester of the operator's tools, a model. One of a site's two servers was removed, and its replacement had the same name and a new address. The majority needed the replacement.
`member add` exited 3 each time, and said that the joiner didn't answer, though it ran.

**Cause.** The removed server was still a voter of its site, so the register kept its address. The steerer answered the joiner's requests to catch up there.

**Rule: whoever has no seat is answered at the source of its packet.** That came with the rule that only members move, in `Transport::reply`.

**A wrong guess.** By reading, we expected that rule to make the form with a dead namesake hang as well. Both forms already passed.

**Cost.** None.

**Tests.** `joiner_is_answered_at_its_namesakes_address` and `joiner_is_answered_at_its_dead_namesakes_address`.
