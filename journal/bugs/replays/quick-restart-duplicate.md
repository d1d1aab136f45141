# A quickly restarted agent became a `duplicate`

A tester of the network under stress, a model, found it. Up to 5 of 20 agents that were restarted after 0.15 s were `duplicate` for good.

**Cause.** The two runs' cards went through different reply threads, and reached the table in the wrong order. The live run then seemed to have come back.

**Fix.** A card is stamped in the reply thread. Two runs are twins only if each is heard 2 s after the other's first card. It costs nothing.

**Tests.** `tests/cases/replays/quick_restart_duplicate.py`, and `Table.TellsHostsWithOneIdFromAnAgentThatRestarts`.
