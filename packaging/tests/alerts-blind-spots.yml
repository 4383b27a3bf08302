# For `promtool test rules`: series that vanish or have holes, and faults that must not hide each other.
rule_files: [../alerts.yml]
evaluation_interval: 5s
# Groups run in no fixed order. This is the worst one, in which each alert sees the counters a step late.
group_eval_order: [rankcast-exact, rankcast-in-order, rankcast-recoverable, rankcast-liars, rankcast-health, rankcast-counters]
tests:
  - name: a named relay explains only the errors that it can
    interval: 30s
    input_series:
      - { series: 'rankcast_unheard{node="m", subject="r"}', values: 0x720 }
      - { series: 'rankcast_named{node="m", relay="liar", evidence="proof"}', values: 1x10 }
      - { series: 'rankcast_errors_explained{node="m", subject="near"}', values: 1x10 }
      - { series: 'rankcast_corrected_total{node="near"}', values: 0+500x10 }
      - { series: 'rankcast_corrected_total{node="far"}', values: 0+500x10 }
    promql_expr_test:
      - expr: &whom count by (alertname, node, subject) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="RelayNamed"}', value: 1 }
          - { labels: '{alertname="ErrorsWithoutAName", node="far"}', value: 1 }

  - name: a reinstated relay's past errors stay explained, and later ones do not
    interval: 15s
    input_series:
      - { series: 'rankcast_unheard{node="m", subject="r"}', values: 0x720 }
      - { series: 'rankcast_errors_explained{node="m", subject="mended"}', values: 1x12 stale }
      - { series: 'rankcast_errors_explained{node="m", subject="spoiled"}', values: 1x12 stale }
      - { series: 'rankcast_corrected_total{node="mended"}', values: 0+500x11 5500x20 }
      # These two could report their last errors only once the relay was back.
      - { series: 'rankcast_errors_explained{node="m", subject="soon"}', values: 1x12 stale }
      - { series: 'rankcast_corrected_total{node="soon"}', values: 0+500x11 5500x1 5560x18 }
      - { series: 'rankcast_unheard{node="m", subject="late"}', values: 0x10 1x2 0x18 }
      - { series: 'rankcast_corrected_total{node="late"}', values: 5500x13 5560x18 }
      - { series: 'rankcast_corrected_total{node="spoiled"}', values: 0+500x31 }
    promql_expr_test:
      - { expr: *whom, eval_time: 4m15s, exp_samples: &spoiled [{ labels: '{alertname="ErrorsWithoutAName", node="spoiled"}', value: 1 }] }
      - { expr: *whom, eval_time: 4m40s, exp_samples: *spoiled }
      - { expr: *whom, eval_time: 5m15s, exp_samples: *spoiled }

  - name: errors at a receiver that stays unheard show although it is scraped once a minute
    interval: 1m
    input_series:
      - { series: 'rankcast_unheard{node="m", subject="r"}', values: 0x20 }
      - { series: 'rankcast_unheard{node="m", subject="hidden"}', values: 1x20 }
      - { series: 'rankcast_corrected_total{node="hidden"}', values: 0+500x20 }
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="ErrorsWithoutAName", alertstate="firing"})
        eval_time: 10m40s
        exp_samples: [{ labels: '{node="hidden"}', value: 1 }]

  - name: a node that claims a high version is the odd one, and a monitor can be left behind too
    interval: 1m
    input_series:
      - { series: 'rankcast_unheard{node="m", subject="r"}', values: 0x720 }
      - { series: 'rankcast_topology_version{node="m"}', values: 3x20 }
      - { series: 'rankcast_topology_version{node="liar"}', values: 1000x20 }
      - { series: 'rankcast_reported_topology_version{node="m", subject="liar"}', values: 1000x20 }
      - { series: 'rankcast_topology_version{node="oak"}', values: 3x9 4x10 }
      - { series: 'rankcast_topology_version{node="elm"}', values: 3x9 4x10 }
    promql_expr_test:
      - expr: *whom
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="TopologyStale", node="liar"}', value: 1 }
      - expr: *whom
        eval_time: 18m
        exp_samples:
          - { labels: '{alertname="TopologyStale", node="liar"}', value: 1 }
          - { labels: '{alertname="TopologyStale", node="m"}', value: 1 }

  - name: a frozen receiver, and one that was never heard
    interval: 5s
    input_series:
      - { series: 'rankcast_unheard{node="m", subject="r"}', values: 0x720 }
      - { series: 'rankcast_stream_taken{node="m", subject="x", stream="s"}', values: 1x20 }
      - { series: 'rankcast_stream_taken{node="m", subject="y", stream="s"}', values: 1x20 }
      - { series: 'rankcast_stream_state{node="m", subject="x", role="receiver", stream="s"}', values: 0x10 stale }
    promql_expr_test:
      - expr: *whom
        eval_time: 50s
        exp_samples:
          - { labels: '{alertname="ReceiverSilent", subject="y"}', value: 1 }
      - expr: *whom
        eval_time: 70s
        exp_samples:
          - { labels: '{alertname="ReceiverSilent", subject="x"}', value: 1 }
          - { labels: '{alertname="ReceiverSilent", subject="y"}', value: 1 }

  - name: a monitor that is cut off raises nothing while another hears
    interval: 1m
    input_series:
      - { series: 'rankcast_unheard{node="m", subject="r"}', values: 0x720 }
      - { series: 'rankcast_unheard{node="cut", subject="r"}', values: 1x9 }
      - { series: 'rankcast_stream_taken{node="cut", subject="x", stream="s"}', values: 1x9 }
      - { series: 'rankcast_stream_state{node="m", subject="x", role="receiver", stream="s"}', values: 0x9 }
    promql_expr_test:
      - expr: *whom
        eval_time: 5m
        exp_samples: []

  - name: a receiver that is behind and silent by turns
    interval: 5s
    input_series:
      - { series: 'rankcast_unheard{node="m", subject="r"}', values: 0x720 }
      - { series: 'rankcast_stream_state{node="m", subject="x", role="receiver", stream="s"}', values: 2 3 2 3 2 3 2 3 2 3 2 3 }
    promql_expr_test:
      - expr: *whom
        eval_time: 50s
        exp_samples:
          - { labels: '{alertname="ReceiverBehind", subject="x"}', value: 1 }

  - name: a receiver goes unscraped for 12 minutes, and another is restarted meanwhile
    interval: 1m
    input_series:
      - { series: 'rankcast_unheard{node="m", subject="r"}', values: 0x720 }
      - { series: 'rankcast_expired_total{node="x"}', values: 0x4 _x12 588x20 }
      - { series: 'rankcast_refused_total{node="x"}', values: 0x4 _x12 3x20 }
      - { series: 'rankcast_expired_total{node="restarted"}', values: 900x4 _x12 588x20 }
      - { series: 'rankcast_expired_total{node="unharmed"}', values: 9x4 _x12 9x20 }
    promql_expr_test:
      - expr: *whom
        eval_time: 18m
        exp_samples:
          - { labels: '{alertname="BatchesExpired", node="x"}', value: 1 }
          - { labels: '{alertname="BatchesExpired", node="restarted"}', value: 1 }
          - { labels: '{alertname="ReceptionsRefused", node="x"}', value: 1 }
      - expr: *whom
        eval_time: 30m
        exp_samples: []

  - name: a monitor is first scraped after the loss
    interval: 1m
    input_series:
      - { series: 'rankcast_unheard{node="m", subject="r"}', values: 0x720 }
      - { series: 'rankcast_gap{node="m", subject="x"}', values: _x5 1x5 }
      - { series: 'rankcast_gap{node="m", subject="y"}', values: _x5 0x5 }
    promql_expr_test:
      - expr: *whom
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="BatchesExpired", node="x"}', value: 1 }

  - name: an alarm from a node whose clock is a day out
    interval: 1m
    input_series:
      - { series: 'rankcast_unheard{node="m", subject="r"}', values: 0x720 }
      - { series: 'rankcast_last_alarm_timestamp_seconds{node="slow", kind="fenced"}', values: -90000x14 -86400x20 }
      - { series: 'rankcast_last_alarm_timestamp_seconds{node="fast", kind="fenced"}', values: 86400x35 }
    promql_expr_test:
      - expr: *whom
        eval_time: 14m
        exp_samples: []
      - expr: *whom
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="NodeAlarm", node="slow"}', value: 1 }
      - expr: *whom
        eval_time: 26m
        exp_samples: []

  - name: only monitors are scraped
    interval: 30s
    input_series:
      - { series: 'rankcast_unheard{node="m", subject="r"}', values: 0x720 }
      - { series: 'rankcast_reported_total{node="m", subject="x", counter="refused"}', values: 0+1x30 }
      - { series: 'rankcast_reported_total{node="m", subject="x", counter="corrected"}', values: 0+100x30 }
      - { series: 'rankcast_reported_total{node="m", subject="x", counter="corrected_at_t"}', values: 0+100x30 }
      - { series: 'rankcast_reported_total{node="m", subject="x", counter="expired"}', values: 0+1x30 }
      - { series: 'rankcast_reported_total{node="m", subject="x", counter="timed"}', values: 0+1000x30 }
      - { series: 'rankcast_reported_total{node="m", subject="x", counter="repaired"}', values: 0+50x30 }
      - { series: 'rankcast_reported_total{node="m", subject="x", counter="late"}', values: 0+50x30 }
      - { series: 'rankcast_reported_total{node="m", subject="x", counter="frames_shed"}', values: 0+1x30 }
      - { series: 'rankcast_reported_total{node="other", subject="x", counter="refused"}', values: 0+1x30 }
      - { series: 'rankcast_topology_version{node="m"}', values: 2x30 }
      - { series: 'rankcast_reported_topology_version{node="m", subject="x"}', values: 1x30 }
      - { series: 'rankcast_reported_alarm{node="m", subject="x", kind="path_mtu"}', values: 1x30 }
    promql_expr_test:
      - expr: *whom
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="ReceptionsRefused", node="x"}', value: 1 }
          - { labels: '{alertname="ErrorsWithoutAName", node="x"}', value: 1 }
          - { labels: '{alertname="ErrorsAtTheBound", node="x"}', value: 1 }
          - { labels: '{alertname="BatchesExpired", node="x"}', value: 1 }
          - { labels: '{alertname="LivingOnRepair", node="x"}', value: 1 }
          - { labels: '{alertname="DeliveriesLate", node="x"}', value: 1 }
          - { labels: '{alertname="NodeOverloaded", node="x"}', value: 1 }
          - { labels: '{alertname="TopologyStale", node="x"}', value: 1 }
          - { labels: '{alertname="NodeAlarm", node="x"}', value: 1 }

  - name: the only monitor hears nobody, and then goes
    interval: 1m
    input_series:
      - { series: 'rankcast_unheard{node="m", subject="r"}', values: 1x4 stale }
      - { series: 'rankcast_stream_keepers{node="m", stream="s"}', values: 3x4 stale }
    promql_expr_test:
      - expr: *whom
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="NoMonitor"}', value: 1 }
          - { labels: '{alertname="NodeUnheard", subject="r"}', value: 1 }
          - { labels: '{alertname="NoWriter"}', value: 1 }
          - { labels: '{alertname="KeeperOut"}', value: 1 }
      - expr: *whom
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="NoMonitor"}', value: 1 }
