# Each check lists every alert that fires at that time. Run: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: A takeover is no alert, but a lasting vacancy is
    interval: 1m
    input_series:
      - series: 'spanclock_server_has_steerer{cluster_id="c", site="east", server="s1"}'
        values: 1 0 1x7 0x30
      - series: 'spanclock_server_has_steerer{cluster_id="c", site="east", server="s2"}'
        values: 1 0 1x7 0x30
    promql_expr_test:
      - {eval_time: 1m, expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: []}
      - {eval_time: 10m, expr: *firing, exp_samples: []}
      - eval_time: 12m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockNoSteerer"}', value: 1}
  - name: One server that is cut off doesn't speak for the cluster
    interval: 1m
    input_series:
      - series: 'spanclock_server_has_steerer{cluster_id="c", site="east", server="s1"}'
        values: 0x20
      - series: 'spanclock_server_has_steerer{cluster_id="c", site="east", server="s2"}'
        values: 1x20
    promql_expr_test:
      - {eval_time: 15m, expr: *firing, exp_samples: []}
  - name: Two steerers are a split, unless one is cut off or scraped twice
    interval: 1m
    input_series:
      - series: 'spanclock_server_state{cluster_id="c", server="s1", job="one", state="steering"}'
        values: 1x20
      - series: 'spanclock_server_state{cluster_id="c", server="s1", job="two", state="steering"}'
        values: 1x20
      - series: 'spanclock_server_state{cluster_id="c", server="s2", state="steering"}'
        values: 0 1 0x2 1x15
      - series: 'spanclock_server_waiting_seconds{cluster_id="c", server="s2"}'
        values: 0x4 20x4 0x10
    promql_expr_test:
      - {eval_time: 3m, expr: *firing, exp_samples: []}
      - {eval_time: 9m, expr: *firing, exp_samples: []}
      - eval_time: 13m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockClusterSplit"}', value: 1}
  - name: One of three is lost
    interval: 1m
    input_series:
      - series: 'spanclock_server_members{cluster_id="c", site="east", server="s1"}'
        values: 3x40
      - series: 'spanclock_server_state{cluster_id="c", site="east", server="s1", state="steering"}'
        values: 1x40
      - series: 'spanclock_server_state{cluster_id="c", site="east", server="s2", state="following"}'
        values: 1x40
      - series: 'spanclock_server_state{cluster_id="c", site="east", server="s3", state="following"}'
        values: 1x9 stale
    promql_expr_test:
      - {eval_time: 9m, expr: *firing, exp_samples: []}
      - eval_time: 13m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockMajorityAtRisk"}', value: 1}
      - eval_time: 21m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockMajorityAtRisk"}', value: 1}
          - {labels: '{alertname="SpanclockServerMissing"}', value: 1}
  - name: One of five is lost
    interval: 1m
    input_series:
      - series: 'spanclock_server_members{cluster_id="c", site="east", server="s1"}'
        values: 5x20
      - series: 'spanclock_server_state{cluster_id="c", site="east", server="s1", state="following"}'
        values: 1x20
      - series: 'spanclock_server_state{cluster_id="c", site="east", server="s2", state="following"}'
        values: 1x20
      - series: 'spanclock_server_state{cluster_id="c", site="east", server="s3", state="following"}'
        values: 1x20
      - series: 'spanclock_server_state{cluster_id="c", site="east", server="s4", state="following"}'
        values: 1x20
    promql_expr_test:
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockServerMissing"}', value: 1}
  - name: Epochs may skip, so changes are counted
    interval: 1m
    input_series:
      - series: 'spanclock_server_epoch{cluster_id="c", site="east", server="s1"}'
        values: 1 1 9x18 10 11 12 13
    promql_expr_test:
      - {eval_time: 10m, expr: *firing, exp_samples: []}
      - eval_time: 24m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockFrequentTakeovers"}', value: 1}
  - name: A site is too wide only once all its servers are
    interval: 1m
    input_series:
      - series: 'spanclock_server_half_width_seconds{cluster_id="c", site="east", server="s1"}'
        values: 0.006x20
      - series: 'spanclock_server_half_width_seconds{cluster_id="c", site="east", server="s2"}'
        values: 0.004x9 0.007x10
    promql_expr_test:
      - {eval_time: 9m, expr: *firing, exp_samples: []}
      - eval_time: 12m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockSiteTooWide"}', value: 1}
  - name: Widths are held to what is expected of their scope
    interval: 1m
    input_series:
      - series: 'spanclock_server_half_width_seconds{cluster_id="c", site="east", server="s1"}'
        values: 0.05x9 0.07x10
      - series: 'spanclock_server_expected_half_width_seconds{cluster_id="c", site="east", server="s1"}'
        values: 0.06x20
      - series: 'spanclock_server_scope_half_width_seconds{cluster_id="c", site="east", server="s1", kind="region", scope="asia"}'
        values: 0.05x9 0.07x10
      - series: 'spanclock_server_scope_expected_half_width_seconds{cluster_id="c", site="east", server="s1", kind="region", scope="asia"}'
        values: 0.06x20
      - series: 'spanclock_server_hosts_half_width_seconds{cluster_id="c", host_site="east", quantile="0.99"}'
        values: 0.05x9 0.07x10
      - series: 'spanclock_server_hosts_expected_half_width_seconds{cluster_id="c", host_site="east"}'
        values: 0.06x20
      - series: 'spanclock_host_half_width_seconds{instance="h1"}'
        values: 0.05x9 0.07x10
      - series: 'spanclock_host_expected_half_width_seconds{instance="h1"}'
        values: 0.06x20
      - series: 'spanclock_host_scope_half_width_seconds{instance="h2", kind="region", scope="asia"}'
        values: 0.05x9 0.07x10
      - series: 'spanclock_host_scope_expected_half_width_seconds{instance="h2", kind="region", scope="asia"}'
        values: 0.06x20
    promql_expr_test:
      - {eval_time: 9m, expr: *firing, exp_samples: []}
      - eval_time: 13m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockSiteTooWide"}', value: 1}
          - {labels: '{alertname="SpanclockScopeTooWide"}', value: 1}
          - {labels: '{alertname="SpanclockSiteHostsTooWide"}', value: 1}
          - {labels: '{alertname="SpanclockHostTooWide"}', value: 2}
  - name: A scope that goes on by leases is named once, however many hosts it has
    interval: 1m
    input_series:
      - series: 'spanclock_host_scope_leased{instance="h1", kind="site", scope="east"}'
        values: 0x4 1x10
      - series: 'spanclock_host_scope_leased{instance="h2", kind="site", scope="east"}'
        values: 0x4 1x10
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - eval_time: 8m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockScopeLeased"}', value: 1}
  - name: A restart puts a site at risk only briefly, and a site of one server never is
    interval: 1m
    input_series:
      - series: 'spanclock_server_serving{cluster_id="c", site="east", server="s1"}'
        values: 1 0 0 1x6 0x20
      - series: 'spanclock_server_serving{cluster_id="c", site="east", server="s2"}'
        values: 1x30
      - series: 'spanclock_server_serving{cluster_id="c", site="east", server="s3"}'
        values: 1x30
      - series: 'spanclock_server_unmasked{cluster_id="c", site="east", server="s1"}'
        values: 0x30
      - series: 'spanclock_server_votes_only{cluster_id="c", site="east", server="s1"}'
        values: 0x30
      - series: 'spanclock_server_serving{cluster_id="c", site="west", server="s4"}'
        values: 1x30
      - series: 'spanclock_server_unmasked{cluster_id="c", site="west", server="s4"}'
        values: 1x30
      - series: 'spanclock_server_votes_only{cluster_id="c", site="west", server="s4"}'
        values: 0x30
      - series: 'spanclock_server_serving{cluster_id="c", site="north", server="s5"}'
        values: 0x30
      - series: 'spanclock_server_unmasked{cluster_id="c", site="north", server="s5"}'
        values: 0x30
      - series: 'spanclock_server_votes_only{cluster_id="c", site="north", server="s5"}'
        values: 1x30
    promql_expr_test:
      - {eval_time: 3m, expr: *firing, exp_samples: []}
      - eval_time: 21m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockSiteAtRisk"}', value: 1}
  - name: A server waits, and then sticks
    interval: 1m
    input_series:
      - series: 'spanclock_server_waiting_seconds{cluster_id="c", site="east", server="s1"}'
        values: 0 5 65 0x5
      - series: 'spanclock_server_snapshot_age_seconds{cluster_id="c", site="east", server="s1"}'
        values: 0.1x4 50 110
    promql_expr_test:
      - {eval_time: 1m, expr: *firing, exp_samples: []}
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockServerWaiting"}', value: 1}
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockServerStuck"}', value: 1}
  - name: Counts alert when they rise, and not for ever
    interval: 1m
    input_series:
      - series: 'spanclock_server_alarms_total{cluster_id="c", site="east", server="s1"}'
        values: 0x4 1x40
      - series: 'spanclock_server_clock_faults_total{cluster_id="c", site="east", server="s1"}'
        values: 0 2x23 3x20
    promql_expr_test:
      - {eval_time: 0m, expr: *firing, exp_samples: []}
      - eval_time: 4m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockServerClockFault"}', value: 1}
      - eval_time: 17m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockAssumptionBroken"}', value: 1}
      - {eval_time: 22m, expr: *firing, exp_samples: []}
      - eval_time: 26m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockServerClockFault"}', value: 1}
  - name: A count from before the first scrape alerts, and so does one that rose unseen, but no old one
    interval: 1m
    input_series:
      - series: 'spanclock_server_alarms_total{cluster_id="c", server="s1"}'
        values: 6x19 stale 6x50
      - series: 'spanclock_host_doubtful_windows_total{instance="h1"}'
        values: 0x19 stale _x19 1x30
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockAssumptionBroken"}', value: 1}
      - {eval_time: 35m, expr: *firing, exp_samples: []}
      - eval_time: 41m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockHostDoubtfulReads"}', value: 1}
      - {eval_time: 60m, expr: *firing, exp_samples: []}
  - name: A count alerts that is back at its old value after a restart
    interval: 1m
    input_series:
      - series: 'spanclock_server_alarms_total{cluster_id="c", server="s1"}'
        values: 0 1x59 stale _x3 1x30
      - series: 'spanclock_server_uptime_seconds{cluster_id="c", server="s1"}'
        values: 0+60x60 stale _x3 30+60x30
    promql_expr_test:
      - {eval_time: 59m, expr: *firing, exp_samples: []}
      - eval_time: 67m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockAssumptionBroken"}', value: 1}
      - {eval_time: 85m, expr: *firing, exp_samples: []}
  - name: Every server of one cluster dies
    interval: 1m
    input_series:
      - {series: 'spanclock_server_members{cluster_id="c", server="s1"}', values: 1x4 stale}
      - {series: 'spanclock_server_members{cluster_id="d", server="s1"}', values: 1x130}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - eval_time: 2h
        expr: 'count by (alertname, cluster_id) (ALERTS{alertstate="firing"})'
        exp_samples:
          - {labels: '{alertname="SpanclockNoServers", cluster_id="c"}', value: 1}
  - name: A new cluster takes over the machines of an old one
    interval: 1m
    input_series:
      - {series: 'spanclock_server_members{cluster_id="c", instance="s1"}', values: 1x4 stale}
      - {series: 'spanclock_server_members{cluster_id="d", instance="s1"}', values: _x5 1x30}
      - {series: 'spanclock_server_members{cluster_id="d", instance="s2"}', values: 1x35}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
  - name: A new cluster comes at other addresses, and replaces only one whose targets are gone
    interval: 1m
    input_series:
      - {series: 'spanclock_server_members{cluster_id="b", instance="s1"}', values: 1x4 stale}
      - {series: 'up{instance="s1"}', values: 1x4 0x30}
      - {series: 'spanclock_server_members{cluster_id="c", instance="s2"}', values: 1x4 stale}
      - {series: 'spanclock_server_members{cluster_id="d", instance="s3"}', values: _x10 1x30}
    promql_expr_test:
      - eval_time: 8m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockNoServers"}', value: 2}
      - eval_time: 20m
        expr: 'count by (alertname, cluster_id) (ALERTS{alertstate="firing"})'
        exp_samples:
          - {labels: '{alertname="SpanclockNoServers", cluster_id="b"}', value: 1}
  - name: Prometheus starts while every server is dead
    interval: 1m
    input_series:
      - {series: 'up{instance="s1"}', values: 0x9 1x9}
      - {series: 'spanclock_server_members{cluster_id="c", server="s1"}', values: _x10 1x9}
    promql_expr_test:
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockNoServers"}', value: 1}
      - {eval_time: 11m, expr: *firing, exp_samples: []}
  - name: A site takes the majority with it
    interval: 1m
    input_series:
      - {series: 'spanclock_server_has_steerer{cluster_id="c", site="east"}', values: 1x4 0x9}
      - {series: 'spanclock_server_site_steered{cluster_id="c", site="east", host_site="east"}', values: 1x4 stale}
      - {series: 'spanclock_server_site_steered{cluster_id="c", site="east", host_site="west"}', values: 1x4 stale}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - eval_time: 6m
        expr: 'count by (alertname, host_site) (ALERTS{alertstate="firing"})'
        exp_samples:
          - {labels: '{alertname="SpanclockNoSteerer"}', value: 1}
          - {labels: '{alertname="SpanclockSiteLost", host_site="west"}', value: 1}
  - name: Silent hosts alert with a scrape each minute
    interval: 1m
    input_series:
      - {series: 'spanclock_server_hosts_in_trouble{cluster_id="c", host_site="east", trouble="silent"}', values: 3x9}
    promql_expr_test:
      - eval_time: 2m50s
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockHostsInTrouble"}', value: 1}
  - name: A host's agent dies, and its span widens until it is refused
    interval: 1m
    input_series:
      - series: 'spanclock_host_readable{instance="h1"}'
        values: 1x13 0x5
      - series: 'spanclock_host_syncing{instance="h1"}'
        values: 1 1 0x20
      - series: 'spanclock_host_half_width_seconds{instance="h1"}'
        values: 0.0001 0.0001 0.002+0.021x11 stale
    promql_expr_test:
      - {eval_time: 1m, expr: *firing, exp_samples: []}
      - eval_time: 3m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockHostNotSyncing"}', value: 1}
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockHostNotSyncing"}', value: 1}
          - {labels: '{alertname="SpanclockHostTooWide"}', value: 1}
      - eval_time: 16m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockHostRefusesReads"}', value: 1}
  - name: One scope alone widens, until a host refuses it
    interval: 1m
    input_series:
      - series: 'spanclock_host_readable{instance="h1"}'
        values: 1x20
      - series: 'spanclock_host_half_width_seconds{instance="h1"}'
        values: 0.003x20
      - series: 'spanclock_host_scope_readable{instance="h1", kind="site", scope="east"}'
        values: 1x13 0x5
      - series: 'spanclock_host_scope_half_width_seconds{instance="h1", kind="site", scope="east"}'
        values: 0.0001 0.0001 0.002+0.021x11 stale
      - series: 'spanclock_server_scope_half_width_seconds{cluster_id="c", server="s1", kind="site", scope="east"}'
        values: 0.0001x13 0.02x5
    promql_expr_test:
      - {eval_time: 3m, expr: *firing, exp_samples: []}
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockHostTooWide"}', value: 1}
      - eval_time: 16m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockHostRefusesReads"}', value: 1}
          - {labels: '{alertname="SpanclockScopeTooWide"}', value: 1}
  - name: One follower tells of a site that is lost at 60 s, and not of a frame that missed it
    interval: 15s
    input_series:
      - series: 'spanclock_server_site_steered{cluster_id="c", server="s2", host_site="west"}'
        values: 1 0 1 1 1 0x10
    promql_expr_test:
      - {eval_time: 30s, expr: *firing, exp_samples: []}
      - {eval_time: 70s, expr: *firing, exp_samples: []}
      - eval_time: 100s
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockSiteLost"}', value: 1}
  - name: A site of hosts alone is lost at 50 s, and an empty one never is
    interval: 15s
    input_series:
      - series: 'spanclock_server_hosts_heard{cluster_id="c", host_site="office"}'
        values: 9x4 0x10
      - series: 'spanclock_server_hosts_in_trouble{cluster_id="c", host_site="office", trouble="silent"}'
        values: 0x4 9x10
      - series: 'spanclock_server_hosts_heard{cluster_id="c", host_site="empty"}'
        values: 0x15
      - series: 'spanclock_server_hosts_in_trouble{cluster_id="c", host_site="empty", trouble="silent"}'
        values: 0x15
    promql_expr_test:
      - {eval_time: 70s, expr: *firing, exp_samples: []}
      - eval_time: 100s
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockSiteLost"}', value: 1}
  - name: All of a host's clocks jump
    interval: 1m
    input_series:
      - series: 'spanclock_host_doubtful_windows_total{instance="h1"}'
        values: 0x4 1x5
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockHostDoubtfulReads"}', value: 1}
  - name: Hosts fall silent and widen, as two steerers in turn see it
    interval: 15s
    input_series:
      - series: 'spanclock_server_hosts_in_trouble{cluster_id="c", server="s1", host_site="east", trouble="silent"}'
        values: 0x3 2 2 stale
      - series: 'spanclock_server_hosts_in_trouble{cluster_id="c", server="s2", host_site="east", trouble="silent"}'
        values: _x7 2x4 0x30
      - series: 'spanclock_server_hosts_in_trouble{cluster_id="c", server="s2", host_site="east", trouble="old_version"}'
        values: _x7 900x30
      - series: 'spanclock_server_hosts_half_width_seconds{cluster_id="c", server="s2", host_site="east", quantile="0.99"}'
        values: _x7 0.004x12 0.006x10
    promql_expr_test:
      - {eval_time: 90s, expr: *firing, exp_samples: []}
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockHostsInTrouble"}', value: 1}
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockSiteHostsTooWide"}', value: 1}
  - name: A doubtful host, a full table, a scope with no time and an unwatched VMClock
    interval: 1m
    input_series:
      - series: 'spanclock_server_hosts_in_trouble{cluster_id="c", host_site="east", trouble="doubtful"}'
        values: 0x4 1x10
      - series: 'spanclock_server_hosts_table_full{cluster_id="c"}'
        values: 0x4 1x10
      - series: 'spanclock_server_scope_steered{cluster_id="c", server="s1", kind="site", scope="east"}'
        values: 1x4 0x10
      - series: 'spanclock_server_scope_steered{cluster_id="c", server="s4", kind="site", scope="west"}'
        values: 0x20
      - series: 'spanclock_server_scope_steered{cluster_id="c", server="s5", kind="site", scope="west"}'
        values: 1x20
      - series: 'spanclock_server_scope_serving{cluster_id="c", server="s1", kind="site", scope="east"}'
        values: 0x15
      - series: 'spanclock_server_scope_serving{cluster_id="c", server="s2", kind="site", scope="east"}'
        values: 1x4 0x10
      - series: 'spanclock_host_vmclock_unused{instance="h1"}'
        values: 1x15
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - eval_time: 12m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockHostsDoubtful"}', value: 1}
          - {labels: '{alertname="SpanclockHostTableFull"}', value: 1}
          - {labels: '{alertname="SpanclockScopeHasNoTime"}', value: 1}
          - {labels: '{alertname="SpanclockScopeUnsteered"}', value: 1}
          - {labels: '{alertname="SpanclockVmClockUnused"}', value: 1}
  - name: an oscillator that stays out of bound, however that is learnt
    interval: 1m
    input_series:
      - series: 'spanclock_server_oscillator_out_of_bound{cluster_id="c", server="s1"}'
        values: 0 1 0 0 0 1x5
      - series: 'spanclock_host_oscillator_out_of_bound{instance="h1"}'
        values: 0x4 1x5
      - series: 'spanclock_server_hosts_in_trouble{cluster_id="c", host_site="east", trouble="bad_oscillator"}'
        values: 0x4 1x5
    promql_expr_test:
      - {eval_time: 1m, expr: *firing, exp_samples: []}
      - eval_time: 7m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockOscillatorOutOfBound"}', value: 3}
  - name: UTC is missed only where it has references
    interval: 1m
    input_series:
      - series: 'spanclock_server_utc_references{cluster_id="plain"}'
        values: 0x20
      - series: 'spanclock_server_utc_known{cluster_id="plain"}'
        values: 0x20
      - series: 'spanclock_server_utc_references{cluster_id="c"}'
        values: 3x20
      - series: 'spanclock_server_utc_known{cluster_id="c"}'
        values: 1x4 0x15
      - series: 'spanclock_server_utc_age_seconds{cluster_id="d"}'
        values: 0x4 60+60x15
      - series: 'spanclock_server_utc_offset_seconds{cluster_id="d"}'
        values: -0.03x20
      - series: 'spanclock_server_utc_half_width_seconds{cluster_id="d"}'
        values: 0.001x4 0.03x15
      - series: 'spanclock_server_utc_reference_state{cluster_id="d", server="s1", state="good"}'
        values: 1x20
      - series: 'spanclock_server_utc_reference_state{cluster_id="d", server="s2", state="silent"}'
        values: _x5 1x15
      - series: 'spanclock_server_utc_log_lost_total{cluster_id="d", server="s1"}'
        values: 0x4 60+60x15
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - eval_time: 12m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockUtcUnknown"}', value: 2}
          - {labels: '{alertname="SpanclockUtcFarOff"}', value: 1}
          - {labels: '{alertname="SpanclockUtcReferenceFaulty"}', value: 1}
          - {labels: '{alertname="SpanclockUtcLogHasGaps"}', value: 1}
  - name: A site's hosts go unwatched, though frames reach it
    interval: 1m
    input_series:
      - series: 'spanclock_server_hosts_unknown{cluster_id="c", server="s1", host_site="west"}'
        values: 0x4 1x15
      - series: 'spanclock_server_site_steered{cluster_id="c", server="s1", host_site="west"}'
        values: 1x9 0x10
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - eval_time: 8m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockHostsUnknown"}', value: 1}
      - eval_time: 13m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SpanclockSiteLost"}', value: 1}
