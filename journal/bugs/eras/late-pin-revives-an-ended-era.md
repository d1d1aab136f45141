# A late pin gave a server a span of an ended era

A lead from a tester's reading, known as K15, and shown only by a unit test. A server that had the next era's frame, but no span of it yet, took a replayed pin of the last era.

**Rule.** Pins are held to the newest frame's era, as peers' answers already were.

**Cost.** Such a server has no span until a pin of the new era comes. Not measured.

**Test.** `ErasOfScopes.ALatePinGivesNoSpanOnceTheNextErasFrameHasCome`.
