# An alarm after a reboot raised no alert

Seen by a tester of monitoring, a model, with `promtool`. A server's count of alarms had long been 1. It rebooted, and was back at 1 before the next scrape.

**Cause.** Prometheus sees a restart only if a count falls.

**Fix.** Servers export `uptime_seconds`, and the rules on alarms, clock faults and lost entries take any count of a server that is under 15 minutes old.

**Cost.** One metric.

**Test.** "A count alerts that is back at its old value after a restart", in `packaging/prometheus/alerts_test.yml`.
