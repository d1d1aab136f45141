# A site's bounds on UTC rested on one server's log

Seen by a tester of UTC, a model. With `--scope`, `utc report` and `utc convert` took one server's log with exit 0, though a
site's offset comes by way of that server's own clocks. 0.3.0 did so too.

**Cause.** Two logs were intersected warily, but a lone one was returned as it was. The same happened wherever the second log had no entry within an hour.

**Fix.** A stamp of a narrower scope has no bound without entries from two servers, and the commands say so. The logs don't show
how many servers a site has, so for a site of one there is `--trust-one-server`.

**Cost.** Scripts for such a site need that flag.

**Tests.** The case `site_utc_rests_on_one_log`, and `UtcLog.ASitesOffsetTakesTwoServers`.
