# Each freeze of a host cost it a true floor for longer

Found by a tester of the time core, a model. **Fixed only in part.**

A freeze during an exchange shortens its round trip, and so seems to disprove the floor. The host then used none for 2 s, and
eight times as long after each later freeze, up to ten minutes, however far apart they were.

The time now starts again at 2 s once the floor has held for ten minutes. Freezes that are closer than that still add up. To
the round trips they look like a floor that is too high and is seldom beaten, and using that gives wrong spans.
