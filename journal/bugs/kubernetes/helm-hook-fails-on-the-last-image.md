# The chart's hook failed at once on the last release's image

Found by a reviewer, a model, before any release. [A fix](../membership/wait-to-stop-lets-a-site-lose-its-time.md) had the chart pass `--allow-site-outage` in sites of under three servers.
With `image.tag` still at 0.6.0, which `helm upgrade --reuse-values` keeps, the command refused that option. A kubelet would then stop those servers with no wait, at the next rollout all together.

**Cause.** The chart and the image are upgraded apart, and the hook used an option that only the new image has.

**Fix.** The chart passes no such option. It never needed one: the command refuses a site's outage only in the server's turn, and a kubelet stops the pod however its hook ends.

**Cost.** Each stop in such a site leaves a `FailedPreStopHook` event, which says that the site gives no time.

**Tests.** The case `helm_hook_fails_on_the_last_image`. `helm_upgrade_stops_all_lone_servers` plays the rollout.
