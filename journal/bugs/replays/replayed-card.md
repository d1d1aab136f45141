# One late request made a host a `duplicate`

A tester of the network under stress, a model, found it. A copy of a request from before an agent's restart arrived 10 s late, and the host was a `duplicate` for good.

The cause, the fix and the cost are [those of any replayed card](dead-host-replayed.md). A card that can't be dated is no evidence of a twin.

**Tests.** `tests/cases/replays/replayed_card.py`.
