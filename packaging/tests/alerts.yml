# For `promtool test rules`: a healthy mesh raises nothing, and each rule fires on its fault.
rule_files: [../alerts.yml]
evaluation_interval: 1m
# Groups run in no fixed order. This is the worst one, in which each alert sees the counters a step late.
group_eval_order: [rankcast-exact, rankcast-in-order, rankcast-recoverable, rankcast-liars, rankcast-health, rankcast-counters]
tests:
  - name: healthy
    interval: 1m
    input_series:
      - { series: 'rankcast_stream_keepers{node="m", stream="s"}', values: 2x15 }
      - { series: 'rankcast_stream_state{node="m", subject="k1", role="keeper", stream="s"}', values: 0x15 }
      - { series: 'rankcast_stream_state{node="m", subject="k2", role="keeper", stream="s"}', values: 0x15 }
      - { series: 'rankcast_stream_state{node="m", subject="a", role="source", stream="s"}', values: 1x15 }
      - { series: 'rankcast_stream_state{node="m", subject="b", role="source", stream="s"}', values: 0x15 }
      - { series: 'rankcast_stream_state{node="m", subject="x", role="receiver", stream="s"}', values: 0x15 }
      - { series: 'rankcast_unheard{node="m", subject="x"}', values: 0x15 }
      - { series: 'rankcast_topology_version{node="m"}', values: 2x15 }
      - { series: 'rankcast_topology_version{node="x"}', values: 1 1 2x13 }
      - { series: 'rankcast_consumer_slow{node="x", subject="x", stream="s", consumer="c"}', values: 0x15 }
      - { series: 'rankcast_timed_total{node="x"}', values: 0+1000x15 }
      - { series: 'rankcast_repaired_total{node="x"}', values: 0+5x15 }
      - { series: 'rankcast_late_total{node="x"}', values: 0+5x15 }
      - { series: 'rankcast_refused_total{node="x"}', values: 7x15 }
      - { series: 'rankcast_last_alarm_timestamp_seconds{node="k1", kind="disk_torn"}', values: 800x15 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[15m])', eval_time: 15m, exp_samples: [] }

  - name: a named liar
    interval: 1m
    input_series:
      - { series: 'rankcast_named{node="m", relay="r", evidence="proof"}', values: 1x15 }
      - { series: 'rankcast_suspected{node="m", link="q--x", sender="q", accuser="x"}', values: 1x15 }
      - { series: 'rankcast_errors_explained{node="m", subject="x"}', values: 1x15 }
      - { series: 'rankcast_unheard{node="m", subject="x"}', values: 0x15 }
      - { series: 'rankcast_unverifiable{node="m", relay="q"}', values: 1x15 }
      - { series: 'rankcast_corrected_total{node="x"}', values: 0+100x15 }
      - { series: 'rankcast_corrected_at_t_total{node="x"}', values: 0+100x15 }
      - { series: 'rankcast_refused_total{node="x"}', values: 0+1x15 }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="RelayNamed"}', value: 1 }
          - { labels: '{alertname="LinkSuspected"}', value: 1 }
          - { labels: '{alertname="RelayUnverifiable"}', value: 1 }
          - { labels: '{alertname="ErrorsAtTheBound"}', value: 1 }
          - { labels: '{alertname="ReceptionsRefused"}', value: 1 }

  - name: everything else, and a stream of which no node is heard
    interval: 1m
    input_series:
      - { series: 'rankcast_stream_keepers{node="m", stream="s"}', values: 2x15 }
      - { series: 'rankcast_stream_keepers{node="m", stream="gone"}', values: 3x15 }
      - { series: 'rankcast_stream_state{node="m", subject="k1", role="keeper", stream="s"}', values: 0x15 }
      - { series: 'rankcast_stream_state{node="m", subject="a", role="source", stream="s"}', values: 1x15 }
      - { series: 'rankcast_stream_state{node="m", subject="x", role="receiver", stream="gone"}', values: 3x15 }
      - { series: 'rankcast_stream_state{node="m", subject="y", role="receiver", stream="s"}', values: 2x15 }
      - { series: 'rankcast_unheard{node="m", subject="k1"}', values: 0x15 }
      - { series: 'rankcast_unheard{node="m", subject="k2"}', values: 1x15 }
      - { series: 'rankcast_bad_link{node="m", link="l", towards="x", kind="down"}', values: 1x15 }
      - { series: 'rankcast_consumer_slow{node="m", subject="y", stream="s", consumer="c"}', values: 1x15 }
      - { series: 'rankcast_consumer_slow{node="y", subject="y", stream="s", consumer="c"}', values: 1x15 }
      - { series: 'rankcast_stalled{node="m", subject="x"}', values: 0.4x15 }
      - { series: 'rankcast_topology_version{node="m"}', values: 2x15 }
      - { series: 'rankcast_topology_version{node="x"}', values: 1x15 }
      - { series: 'rankcast_timed_total{node="x"}', values: 0+1000x15 }
      - { series: 'rankcast_repaired_total{node="x"}', values: 0+50x15 }
      - { series: 'rankcast_late_total{node="x"}', values: 0+50x15 }
      - { series: 'rankcast_corrected_total{node="x"}', values: 0+100x15 }
      - { series: 'rankcast_expired_total{node="x"}', values: 0+1x15 }
      - { series: 'rankcast_overflowed_total{node="x"}', values: 0x15 }
      - { series: 'rankcast_frames_shed_total{node="x"}', values: 0+1x15 }
      - { series: 'rankcast_flights_shed_total{node="x"}', values: 0x15 }
      - { series: 'rankcast_last_alarm_timestamp_seconds{node="a", kind="fenced"}', values: 800x15 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="NoWriter"}', value: 2 }
          - { labels: '{alertname="KeeperOut"}', value: 2 }
          - { labels: '{alertname="ReceiverSilent"}', value: 1 }
          - { labels: '{alertname="ReceiverBehind"}', value: 1 }
          - { labels: '{alertname="ConsumerSlow"}', value: 1 }
          - { labels: '{alertname="NodeStalled"}', value: 1 }
          - { labels: '{alertname="BatchesExpired"}', value: 1 }
          - { labels: '{alertname="ErrorsWithoutAName"}', value: 1 }
          - { labels: '{alertname="LivingOnRepair"}', value: 1 }
          - { labels: '{alertname="DeliveriesLate"}', value: 1 }
          - { labels: '{alertname="BadLink"}', value: 1 }
          - { labels: '{alertname="NodeUnheard"}', value: 1 }
          - { labels: '{alertname="NodeOverloaded"}', value: 1 }
          - { labels: '{alertname="TopologyStale"}', value: 1 }
          - { labels: '{alertname="NodeAlarm"}', value: 1 }
