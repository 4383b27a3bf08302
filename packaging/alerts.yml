# Prometheus rules for a rankcast mesh. docs/alerts.md says what to do about each.
#
# A rule must fire when a series vanishes or has a hole in it, and nothing about one node may silence it for another.
groups:
  - name: rankcast-counters
    interval: 5s
    rules:
      # Each node's counters, from its own page and from each monitor's. They stay apart, by `instance` and `monitor`,
      # until a rate has been taken: one that lags behind another would look like a restart.
      - record: rankcast:counter
        expr: |
          label_replace(
            {__name__=~"rankcast_(refused|corrected|corrected_at_t|expired|repaired|timed|late|overflowed|frames_shed|flights_shed)_total"},
            "counter", "$1", "__name__", "rankcast_(.*)_total")
          or label_replace(
            label_replace(rankcast_reported_total, "monitor", "$1", "node", "(.*)"), "node", "$1", "subject", "(.*)")

  - name: rankcast-exact
    rules:
      - alert: ReceptionsRefused
        expr: |
          max by (node) (
            increase(rankcast:counter{counter="refused"}[5m]) > 0
            or rankcast:counter{counter="refused"} > 0 != last_over_time(rankcast:counter{counter="refused"}[30m] offset 5m))
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} refused receptions whose errors were above t" }
      - alert: ErrorsAtTheBound
        expr: max by (node) (increase(rankcast:counter{counter="corrected_at_t"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} keeps correcting errors of rank t, with no margin left" }

  - name: rankcast-in-order
    interval: 5s
    rules:
      - alert: BatchesExpired
        expr: |
          max by (node) (
            label_replace(rankcast_gap > 0, "node", "$1", "subject", "(.*)")
            or increase(rankcast:counter{counter="expired"}[10m]) > 0
            or rankcast:counter{counter="expired"} > 0 != last_over_time(rankcast:counter{counter="expired"}[30m] offset 10m))
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.node }} missed batches for good" }
      - alert: ReceiverSilent
        expr: |
          max by (subject, stream) (rankcast_stream_state{role="receiver"}) == 3
          or max by (subject, stream) (rankcast_stream_taken) unless on (subject, stream) rankcast_stream_state
        for: 10s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.subject }} hears nothing recent of {{ $labels.stream }}" }
      - alert: ReceiverBehind
        # Spells of silence count too, or a receiver that is behind and silent by turns would raise neither.
        expr: |
          max by (subject, stream) (rankcast_stream_state{role="receiver"}) >= 2
          unless on (subject, stream) min_over_time(rankcast_stream_state{role="receiver"}[15s]) == 3
        for: 15s
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.subject }} is behind on {{ $labels.stream }}" }
      - alert: ConsumerSlow
        expr: max by (subject, stream, consumer) (rankcast_consumer_slow) > 0
        for: 15s
        labels: { severity: warning }
        annotations: { summary: "Batches of {{ $labels.stream }} wait at {{ $labels.subject }} for {{ or $labels.consumer \"a subscriber\" }}" }

  - name: rankcast-recoverable
    interval: 5s
    rules:
      - alert: NoWriter
        expr: max by (stream) (rankcast_stream_keepers) unless on (stream) rankcast_stream_state{role="source"} == 0
        for: 10s
        labels: { severity: critical }
        annotations: { summary: "No source is writing {{ $labels.stream }}" }
      - alert: KeeperOut
        expr: count by (stream) (max by (subject, stream) (rankcast_stream_state{role="keeper"}) == 0)
          < on (stream) max by (stream) (rankcast_stream_keepers)
          or max by (stream) (rankcast_stream_keepers) unless on (stream) rankcast_stream_state{role="keeper"} == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Not all keepers of {{ $labels.stream }} count toward its log" }

  - name: rankcast-liars
    interval: 5s
    rules:
      - alert: RelayNamed
        expr: max by (relay) (rankcast_named{evidence="proof"}) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.relay }} lied, and a proof shows it" }
      - alert: LinkSuspected
        expr: max by (link, sender, accuser) (rankcast_suspected) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.accuser }} says that {{ $labels.sender }} sent false bytes: one of the two lies" }
      - alert: ErrorsWithoutAName
        # Two minutes hold a step of the counter even if it is scraped only once a minute. Where errors were lately
        # explained, or the node heard again, they must still be coming: a reinstated relay's last ones may be reported late.
        expr: |
          max by (node) (increase(rankcast:counter{counter="corrected"}[2m])) >= 20
          unless on (node) label_replace(rankcast_errors_explained, "node", "$1", "subject", "(.*)")
          unless on (node) (
            label_replace(
              max_over_time(rankcast_errors_explained[3m]) or max_over_time(rankcast_unheard[3m]) > rankcast_unheard,
              "node", "$1", "subject", "(.*)")
            unless on (node) increase(rankcast:counter{counter="corrected"}[20s]) > 0)
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.node }} corrects errors, and no relay has been named" }
      - alert: RelayUnverifiable
        expr: max by (relay) (rankcast_unverifiable) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Audits can neither clear nor convict {{ $labels.relay }}" }

  - name: rankcast-health
    rules:
      - alert: LivingOnRepair
        expr: |
          max by (node) (
            rate(rankcast:counter{counter="repaired"}[5m]) / ignoring (counter) rate(rankcast:counter{counter="timed"}[5m]) > 0.01)
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} gets {{ $value | humanizePercentage }} of its batches by repair" }
      - alert: DeliveriesLate
        expr: |
          max by (node) (
            rate(rankcast:counter{counter="late"}[5m]) / ignoring (counter) rate(rankcast:counter{counter="timed"}[5m]) > 0.01)
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $value | humanizePercentage }} of batches reach {{ $labels.node }} late; `rankcast why` has the cause" }
      - alert: BadLink
        expr: max by (link, towards, kind) (rankcast_bad_link) > 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.link }} is {{ $labels.kind }} towards {{ $labels.towards }}" }
      - alert: NodeUnheard
        expr: min by (subject) (rankcast_unheard) > 0 or label_replace(rankcast_answering == 0, "subject", "$1", "node", "(.*)")
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.subject }} has gone quiet" }
      - alert: NoMonitor
        expr: absent(rankcast_unheard == 0)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No monitor is scraped and hears the mesh, so other alerts may be missing or false" }
      - alert: NodeOverloaded
        expr: max by (node) (rate(rankcast:counter{counter=~"overflowed|frames_shed|flights_shed"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} keeps shedding traffic" }
      - alert: NodeStalled
        expr: max by (subject) (rankcast_stalled) > 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.subject }} is short of processor time" }
      - record: rankcast:version
        expr: |
          max by (node) (
            rankcast_topology_version or label_replace(rankcast_reported_topology_version, "node", "$1", "subject", "(.*)"))
      - alert: TopologyStale
        # Any node can claim any version. The mesh's is the newest that a monitor holds, or that half of the nodes claim.
        expr: |
          rankcast:version != on () group_left max(
            rankcast_topology_version and on (node) rankcast_unheard
            or bottomk(1, rankcast:version >= on () group_left quantile(0.5, rankcast:version)))
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} is on topology version {{ $value }}, unlike the mesh" }
      - alert: NodeAlarm
        # A time that has changed counts too, as the node's clock may be wrong, or its page may have been out of reach.
        expr: |
          max by (node, kind) (
            label_replace(rankcast_reported_alarm{kind!="disk_torn"}, "node", "$1", "subject", "(.*)")
            or abs(time() - rankcast_last_alarm_timestamp_seconds{kind!="disk_torn"}) < 600
            or rankcast_last_alarm_timestamp_seconds{kind!="disk_torn"}
              unless rankcast_last_alarm_timestamp_seconds == last_over_time(rankcast_last_alarm_timestamp_seconds[30m] offset 10m))
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} raised {{ $labels.kind }}; `rankcast events` has the detail" }
