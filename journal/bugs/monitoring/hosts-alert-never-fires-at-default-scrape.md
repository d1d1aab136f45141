# Dead hosts raised no alert at Prometheus's defaults

**Found by** a tester of the packages, the chart and the alert rules, a model. With 3 of 4 hosts dead for an hour, nothing
fired at half of the offsets between scrape and evaluation.

**Cause.** The rule took the highest value of the last 30 s, to bridge a takeover. With a scrape each minute that range is
often empty, which reset the rule's timer.

**Fix.** The rule also takes the present value.

**Tests.** The case `hosts_alert_never_fires_at_default_scrape`, and `packaging/prometheus/alerts_test.yml`.
