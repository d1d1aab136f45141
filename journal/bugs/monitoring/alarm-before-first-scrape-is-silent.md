# An alarm before the first scrape was silent

**Found by** a tester of the packages, the chart and the alert rules, a model. Prometheus counted 6 alarms, and
`SpanclockAssumptionBroken` never fired.

**Cause.** `increase` needs an earlier sample. The rules on clock faults, doubtful reads and the log of UTC had the same
flaw.

**Fix.** Each also fires for a count that is above zero and that Prometheus had not seen 15 to 30 minutes before.

**Cost.** An old count alerts again for 15 minutes under a new Prometheus, or after a long break in scrapes.

**Tests.** The case `alarm_before_first_scrape_is_silent`, and `packaging/prometheus/alerts_test.yml`.
