# One quick exchange made a site seem to lag

Found by the swarm, at seed 64022164. A site of one server got no pins for 5 s with no fault in force, and its scopes reached 7 ms.

**Cause.** A link's first round trip was taken for its usual one. The servers restarted in the last moment of a change of route, so that was 12 ms where all later ones were 16.
The lone server therefore reported a lag, and [a lagging anchor gets no pin](../../widths-that-stay.md#beside-a-lagging-site).

**Rule: the usual round trip follows a link's first eight exchanges closely.** So a late first packet no longer hides a lag either. A route that lengthens later, by 3 ms or
more, still can't be told from a lag for about a minute.

Of 40 seeds of this file, 28 failed before and none after. Tests: the file, and `Sources.AServerLagsOnlyIfItsUsualRoundTripsHaveGrown`.
