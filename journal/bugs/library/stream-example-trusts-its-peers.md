# The stream example held only while all its parts behaved

Found by reading, by a tester who began with only the manual, a model. The fault test pauses, kills and cuts off sound
programs of one thread, so it reached none of these.

| what happened | cause | fix |
| --- | --- | --- |
| A sender's second event got an id 197 ms below its first. | It had moved to another thread while the span narrowed, and ids rise only in each thread. A fake clock hides that. | It passes its last id to `begin`. |
| A writer that said hello again and again stopped the stream for good. | Each hello renewed the merger's patience. A writer whose ids are all below the frontier does that. | Only a hello after a fence renews it. |
| Garbage moved the frontier, was counted as an event, or passed for an acknowledgement. | Any unknown kind fell through to the last case, and ids were not checked. | The merger refuses it, and the sender stops with an error. |
| With its output blocked, the merger accepted events without limit. | Its socket threads went on. | It holds at most 4,194,304. |

Holding back acknowledgements would spare refused writers their new stamps, but bounds memory only if every writer limits
what it sends. The refusal needs the second fix: refused writers only say hello, and the frontier must pass them.

**Tests.** `tests/stream/rules_test.cc`. All five failed before.
