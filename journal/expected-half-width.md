# The expected half-width

**Problem.** 5 ms was fixed in `status --check`, `hosts`, `health` and the alerts. With London and Tokyo the geography alone is 50 ms, so every host was in trouble, and an upgrade could never go on.

**Decision.** It is a setting for each scope, named as programs name scopes. Hosts get it in their directory, and put it on their cards and their page.

| option | why not |
| --- | --- |
| A flag on each command | The chart, the alerts and every script would have to agree. |
| Derive it from the measured round trips | A route that got worse would raise its own limit, and no alert would fire. |
| Have `init` set it | It seldom knows the round trips. From coordinates it can only [guess](estimating-commit-waits.md). Straight fibre, its first guess, gave London and Tokyo about a fifth of the true half-width (derived). It prints the command instead, as `status` does from real measurements. |
| Have servers judge cards by the roster | A card has only its widest scope's width, so a wide site would hide behind the cluster's limit. |

The proposal is the geography and a quarter, plus 0.4 ms.
