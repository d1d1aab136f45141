# A slow server turned sound, and the other site paid

Found in the swarm, by the model that sorted its failures. A site's only server lagged by 4 ms. After half a minute the other site's hosts went from under 1 ms to 4.3.

**Cause.** A server comes to take its lag for usual, and stops reporting it. Its site was then compared with the other again. It had been left out meanwhile, so it still counted as one that shares the distance, and nothing told the two apart.

**Rule.** A site all of whose anchors pay for their own links counts as paying. The steerer's own record of the route then keeps the fault with it.

The tester's patch did so for any site that a frame lacks. That would include one whose replies were lost once.

**Cost.** The slow site goes on bearing its lag alone. Not measured.

**Test.** `slow-server-turns-sound-and-widens-the-others`.
