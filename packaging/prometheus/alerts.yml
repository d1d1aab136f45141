# Alert rules for Spanclock. The runbook has a section for each.
# They hold for scrapes and evaluations up to a minute apart, which is Prometheus's default.
# `increase` needs an earlier sample, so each rule that uses it also takes a count that is new to Prometheus.
# Nor does it see a restart after which a count is back where it was, so a young server's counts are taken too.
groups:
  - name: spanclock-servers
    rules:
      # Every other rule needs a server that answers. The last line is for a Prometheus that has met none.
      # A cluster counts as replaced once its machines serve another, or once a newer one has come since it
      # went and none of its own targets is still scraped in vain.
      - alert: SpanclockNoServers
        expr: >
          group by (cluster_id) (last_over_time(spanclock_server_members[1d])
          unless on (instance) spanclock_server_members{instance!=""})
          unless group by (cluster_id) (spanclock_server_members)
          unless (max by (cluster_id) (max_over_time(timestamp(spanclock_server_members)[1d:1m]))
          < on () group_left () max(min by (cluster_id) (min_over_time(timestamp(spanclock_server_members)[1d:1m]))
          and group by (cluster_id) (spanclock_server_members))
          unless group by (cluster_id) (last_over_time(spanclock_server_members[1d]) and on (instance) up == 0))
          or absent_over_time(spanclock_server_members[1d]) and on () count(up == 0) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server answers a scrape{{ with $labels.cluster_id }} in cluster {{ . }}{{ end }}, so it may be down."
      - alert: SpanclockNoSteerer
        expr: max by (cluster_id) (spanclock_server_has_steerer) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: No server steers the cluster, so its time widens until reads are refused.
      # A former steerer that is cut off may still say that it steers, but it waits.
      - alert: SpanclockClusterSplit
        expr: >
          count by (cluster_id) (group by (cluster_id, server) (spanclock_server_state{state="steering"} == 1
          unless ignoring (state) spanclock_server_waiting_seconds > 0)) > 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Two servers steer, so the cluster is split, and its halves may give contradictory stamps.
      - alert: SpanclockMajorityAtRisk
        expr: >
          sum by (cluster_id) (spanclock_server_state{state=~"following|steering"})
          <= floor(max by (cluster_id) (spanclock_server_members) / 2) + 1
          and max by (cluster_id) (spanclock_server_members) > 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The cluster can't lose another server and go on steering.
      - alert: SpanclockServerMissing
        expr: >
          sum by (cluster_id) (spanclock_server_state{state=~"following|steering"})
          < max by (cluster_id) (spanclock_server_members)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A member is down, cut off or not scraped.
      - alert: SpanclockFrequentTakeovers
        expr: max by (cluster_id) (changes(spanclock_server_epoch[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: The steerer changed more than three times in 15 minutes.
      # Any one server that follows the steerer can tell the first. The second is for a site that has
      # no servers of its own to lose. The third is for one that took the majority with it.
      - alert: SpanclockSiteLost
        expr: >
          max by (cluster_id, host_site) (spanclock_server_site_steered) == 0
          or max by (cluster_id, host_site) (spanclock_server_hosts_heard) == 0
          and max by (cluster_id, host_site) (spanclock_server_hosts_in_trouble{trouble="silent"}) > 0
          or group by (cluster_id, host_site) (last_over_time(spanclock_server_site_steered[1d]))
          and on (cluster_id) max by (cluster_id) (spanclock_server_has_steerer) == 0
          unless on (cluster_id, host_site)
          label_replace(spanclock_server_has_steerer, "host_site", "$1", "site", "(.*)")
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.host_site }} gets no frames, or isn't heard; see `spanclock status`."
      # Release 0.4.0 exports no expected half-width, so the rules for widths fall back on 5 ms.
      - alert: SpanclockScopeTooWide
        expr: >
          min by (cluster_id, kind, scope) (spanclock_server_scope_half_width_seconds)
          >= (max by (cluster_id, kind, scope) (spanclock_server_scope_expected_half_width_seconds)
          or 0.005 * group by (cluster_id, kind, scope) (spanclock_server_scope_half_width_seconds))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No server is as narrow as expected in the scope of {{ $labels.kind }} {{ $labels.scope }}."
      - alert: SpanclockSiteTooWide
        expr: >
          min by (cluster_id, site) (spanclock_server_half_width_seconds)
          >= (max by (cluster_id, site) (spanclock_server_expected_half_width_seconds)
          or 0.005 * group by (cluster_id, site) (spanclock_server_half_width_seconds))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No server in site {{ $labels.site }} is as narrow as expected."
      - alert: SpanclockSiteAtRisk
        expr: >
          sum by (cluster_id, site) (spanclock_server_serving) < 3
          and max by (cluster_id, site) (spanclock_server_unmasked + spanclock_server_votes_only) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has under three servers with time, and gives none with under two."
      - alert: SpanclockScopeHasNoTime
        expr: max by (cluster_id, kind, scope) (spanclock_server_scope_serving) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No server gives time in the scope of {{ $labels.kind }} {{ $labels.scope }}."
      - alert: SpanclockScopeUnsteered
        expr: max by (cluster_id, kind, scope) (spanclock_server_scope_steered) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No server steers {{ $labels.kind }} {{ $labels.scope }}; `spanclock status` says why."
      - alert: SpanclockVmClockUnused
        expr: spanclock_server_vmclock_unused == 1 or spanclock_host_vmclock_unused == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} would not notice a migration or a restore."
      - alert: SpanclockOscillatorOutOfBound
        expr: >
          spanclock_server_oscillator_out_of_bound == 1 or spanclock_host_oscillator_out_of_bound == 1
          or max by (cluster_id, host_site) (spanclock_server_hosts_in_trouble{trouble="bad_oscillator"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "An oscillator at {{ or $labels.instance $labels.host_site }} is outside oscillator_ppm."
      - alert: SpanclockServerWaiting
        expr: spanclock_server_waiting_seconds > 30
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} waits; `spanclock status` says why."
      - alert: SpanclockServerStuck
        expr: spanclock_server_snapshot_age_seconds > 3
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "The control thread of server {{ $labels.server }} is stuck."
      - alert: SpanclockAssumptionBroken
        expr: >
          increase(spanclock_server_alarms_total[15m]) > 0
          or spanclock_server_alarms_total > 0 and spanclock_server_uptime_seconds < 15 * 60
          or spanclock_server_alarms_total > 0
          unless spanclock_server_alarms_total <= last_over_time(spanclock_server_alarms_total[15m] offset 15m)
        labels: {severity: critical}
        annotations:
          summary: "Server {{ $labels.server }} raised an alarm; its log says what proved wrong."
      - alert: SpanclockServerClockFault
        expr: >
          increase(spanclock_server_clock_faults_total[15m]) > 0
          or spanclock_server_clock_faults_total > 0 and spanclock_server_uptime_seconds < 15 * 60
          or spanclock_server_clock_faults_total > 0
          unless spanclock_server_clock_faults_total <= last_over_time(spanclock_server_clock_faults_total[15m] offset 15m)
        labels: {severity: warning}
        annotations:
          summary: "The clocks of server {{ $labels.server }} misbehaved."

  # The steerer exports these for all hosts. max_over_time bridges a takeover, if its range holds a scrape.
  - name: spanclock-fleet
    rules:
      - alert: SpanclockHostsInTrouble
        expr: >
          max by (cluster_id, host_site, trouble) (max_over_time(
          spanclock_server_hosts_in_trouble{trouble=~"silent|refusing|wide|not_syncing|duplicate"}[30s])
          or spanclock_server_hosts_in_trouble{trouble=~"silent|refusing|wide|not_syncing|duplicate"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} host(s) in {{ $labels.host_site }} are {{ $labels.trouble }}."
      - alert: SpanclockSiteHostsTooWide
        expr: >
          max by (cluster_id, host_site)
          (spanclock_server_hosts_half_width_seconds{quantile="0.99"})
          >= (max by (cluster_id, host_site) (spanclock_server_hosts_expected_half_width_seconds)
          or 0.005 * group by (cluster_id, host_site) (spanclock_server_hosts_half_width_seconds))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the hosts in {{ $labels.host_site }} are wider than expected."
      - alert: SpanclockHostsDoubtful
        expr: >
          max by (cluster_id, host_site) (spanclock_server_hosts_in_trouble{trouble="doubtful"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "A host in {{ $labels.host_site }} may have given wrong stamps; `spanclock hosts` names it."
      # Other servers relay frames around a cut link, but not the count of hosts. A lost site has its own alert.
      - alert: SpanclockHostsUnknown
        expr: >
          max by (cluster_id, host_site)
          (max_over_time(spanclock_server_hosts_unknown[30s]) or spanclock_server_hosts_unknown) == 1
          unless max by (cluster_id, host_site) (spanclock_server_site_steered) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The steerer hears no server that the hosts in {{ $labels.host_site }} use, so they go unwatched."
      - alert: SpanclockHostTableFull
        expr: max by (cluster_id) (spanclock_server_hosts_table_full) == 1
        labels: {severity: warning}
        annotations:
          summary: A server has no room for more hosts, so new ones go unwatched.

  - name: spanclock-utc
    rules:
      - alert: SpanclockUtcUnknown
        expr: >
          max by (cluster_id) (spanclock_server_utc_known) == 0
          and max by (cluster_id) (spanclock_server_utc_references) > 0
          or min by (cluster_id) (spanclock_server_utc_age_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: UTC is widening or refused; `spanclock status` shows the references.
      # 50 ms is FINRA's limit for members. Put in the one that binds you.
      - alert: SpanclockUtcFarOff
        expr: >
          min by (cluster_id)
          (abs(spanclock_server_utc_offset_seconds) + spanclock_server_utc_half_width_seconds) > 0.05
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Cluster time may be {{ $value | humanizeDuration }} from UTC."
      - alert: SpanclockUtcReferenceFaulty
        expr: max by (cluster_id, server) (spanclock_server_utc_reference_state{state!="good"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The UTC reference {{ $labels.server }} is not good; `spanclock status` gives its state."
      - alert: SpanclockUtcLogHasGaps
        expr: >
          increase(spanclock_server_utc_log_lost_total[15m]) > 0
          or spanclock_server_utc_log_lost_total > 0 and spanclock_server_uptime_seconds < 15 * 60
          or spanclock_server_utc_log_lost_total > 0
          unless spanclock_server_utc_log_lost_total <= last_over_time(spanclock_server_utc_log_lost_total[15m] offset 15m)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} can't write its log of UTC."

  - name: spanclock-hosts
    rules:
      - alert: SpanclockHostRefusesReads
        expr: spanclock_host_readable == 0 or ignoring (kind, scope) spanclock_host_scope_readable == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Applications on {{ $labels.instance }} get no time{{ with $labels.scope }} in the scope {{ . }}{{ end }}."
      - alert: SpanclockHostNotSyncing
        expr: spanclock_host_syncing == 0 and spanclock_host_readable == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The agent on {{ $labels.instance }} gets no time in some scope; `spanclock why` says why."
      - alert: SpanclockScopeLeased
        expr: max by (kind, scope) (spanclock_host_scope_leased) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.kind }} {{ $labels.scope }} steers apart from the cluster, and its narrow reads now depend on its own servers."
      - alert: SpanclockHostTooWide
        expr: >
          spanclock_host_half_width_seconds
          >= (spanclock_host_expected_half_width_seconds
          or 0.005 * group without () (spanclock_host_half_width_seconds))
          or ignoring (kind, scope) spanclock_host_scope_half_width_seconds
          >= (spanclock_host_scope_expected_half_width_seconds
          or 0.005 * group without () (spanclock_host_scope_half_width_seconds))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is wider than expected; `spanclock why` says why."
      - alert: SpanclockHostDoubtfulReads
        expr: >
          increase(spanclock_host_doubtful_windows_total[15m]) > 0
          or spanclock_host_doubtful_windows_total > 0
          unless spanclock_host_doubtful_windows_total <= last_over_time(spanclock_host_doubtful_windows_total[15m] offset 15m)
        labels: {severity: critical}
        annotations:
          summary: "Some stamps of {{ $labels.instance }} may be wrong; `spanclock why` lists the windows."
