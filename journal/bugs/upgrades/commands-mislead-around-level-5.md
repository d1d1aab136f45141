# Commands mislead during and after the rise to level 5

Found by a reviewer of step 1, a model, on real processes. Step 1 caused all of them.

| command | what it did | what it does |
| --- | --- | --- |
| `steer transfer`, beside 0.6.0 | The upgraded server handed back, and the command blamed a slow disk. | It chooses another server of 0.6.0, says so if there is only one, and refuses an upgraded one. |
| `settings set --feature-level 4`, at level 5 | It printed level 4, though nothing had changed. | It prints 5. |
| the same, beside 0.6.0 | The old steerer would take the step, which can't be undone. | It refuses. |
| `recover --site`, in a cut | It said that the scope needed no recovery, while that had no frames. | It fails, and says that the steerer has no permit. `status` says so too. |

The command of 0.6.0 still gives up a transfer to an upgraded server with the old words, after two tries.

**Tests.** `tests/upgrade/rolling.py` and `View.SaysThatACutOffScopeLacksOnlyAPermit`.
