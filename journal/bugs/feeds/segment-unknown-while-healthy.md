# ClockBound's clients saw "unknown" on a healthy host

Found by a tester of the connectors, a model. About one first read in 5,000, and as many after 5 s without one, had the
status on which databases exit.

The segments were written under a sequence lock, 50 times a second. ClockBound's readers don't wait for an odd
generation: they go by their last copy, which is blank or void. A shorter write would only make that rarer. So a known
bound is now renewed one word at a time, each under a new even generation, in an order in which every step is right. The
case then saw none in 1.18 million reads.

The generation has 16 bits, and a reader that idles for a whole turn of it may take its old copy for the present one: 1
read in 32,767 after about half an hour without one. Any writer of this format has that, and only writing less often
puts it off. So a bound that is no worse now replaces the last only after 100 ms, which widens intervals by up to 0.14
ms.

`Segments.AreNeverInTheMiddleOfAWriteWhileTheBoundIsKnown` and the case `segment_unknown_while_healthy` show it.
