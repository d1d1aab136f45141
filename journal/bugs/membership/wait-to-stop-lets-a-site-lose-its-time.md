# `member wait-to-stop` approved a stop that left a site with no time

Found by a model that used the product as a cloud ledger would. With sites of three and two, it said "s4 may stop", and 18 s after the stop `health` failed in that site's scope.

**Cause.** [An earlier fix](one-of-two-sources-stops.md) asked only whether *some* site would still give time. And a peer counted as ready once it had cluster time, whatever its other scopes had.

**Fix.** A server that gives time in a site with no source to spare is refused, with exit 1, unless `--allow-site-outage` is given. A server also waits until enough of its peers have each scope's time. The command takes `--timeout`.

| for a site that is too small | verdict |
| --- | --- |
| wait for a third server | A machine that patches itself, or a rollout, would hang for something that never comes |
| only warn | A script reads the exit code |
| exit 1 at once | A kubelet stops the pod whatever its hook returns. With an older chart, or while a third server has yet to join, servers would stop together |
| exit 1 when it would otherwise have exited 0: in its turn, with all others ready | Chosen. The chart [passes no flag](../kubernetes/helm-hook-fails-on-the-last-image.md) |

The last two sources of a whole cluster still wait for a third, with the flag too: no other site could serve their hosts.

**Cost.** Scripts for such sites need the flag. The refusal takes as long as a turn.

**Tests.** The case `wait_to_stop_lets_a_site_lose_its_time`, `Stopping.ASiteNeeds*` and `Stopping.AServerWaitsUntil*`.
