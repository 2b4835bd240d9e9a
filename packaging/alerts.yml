# Prometheus alert rules for meshtime. Scrape each daemon's /metrics under the job name "meshtime".
# Every gateway speaks for the whole mine, so rules about a device take the gateway with the best news of it.
groups:
  - name: meshtime-mine
    rules:
      - alert: MeshtimeAlarm
        expr: min by (device, name, label) (meshtime_mine_alarm_age_seconds) < 600
        labels: {severity: critical}
        annotations: {summary: "Alarm from {{ $labels.name }}: {{ $labels.label }}"}
      - alert: MeshtimeDeviceSilent
        expr: min by (device, name) (meshtime_mine_device_silent) == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.name }} is dead or cut off"}
      - alert: MeshtimeDeviceFlagged
        expr: max by (device, name) (meshtime_mine_device_problem{problem="flagged"}) == 1
        labels: {severity: critical}
        annotations: {summary: "Neighbours say that the clock or the claims of {{ $labels.name }} cannot be right"}
      - alert: MeshtimeDeviceNeedsAttention
        expr: max by (device, name, problem) (meshtime_mine_device_problem{problem!~"silent|flagged|exposed|backlog|records_lost"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.name }}: {{ $labels.problem }}. `meshtime mine --attention` says more"}
      - alert: MeshtimeStampsExposed
        expr: max by (device, name) (meshtime_mine_device_problem{problem="exposed"}) == 1
        labels: {severity: critical}
        annotations: {summary: "One fall could take stamps of {{ $labels.name }} that are over a minute old"}
      - alert: MeshtimeRecordsNotArchived
        expr: max by (device, name, problem) (meshtime_mine_device_problem{problem=~"backlog|records_lost"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Records of {{ $labels.name }} are failing to reach an archive. `meshtime mine` says what to do"}
      - alert: MeshtimeReportsMissing
        expr: min by (kind) (meshtime_mine_finding{kind="late"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Some devices are alive, but their reports do not arrive. Stamp less, or add a gateway"}
      - alert: MeshtimeDevicesUnseen
        expr: min by (kind) (meshtime_mine_finding{kind="unseen"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No gateway that is scraped sees the whole mine, so a dead device may raise no alert"}
      - alert: MeshtimeRosterForked
        expr: max by (kind) (meshtime_mine_finding{kind="forked_roster"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The roster has two histories, so no blast gets a GO. Run `meshtime roster merge`"}
      - alert: MeshtimeNoFeed
        expr: min by (kind) (meshtime_mine_finding{kind="no_feed"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No feed holds the mine to true time, so it may be drifting from UTC. Run `meshtime status` on the anchors"}
      # Any kind that has no rule of its own.
      - alert: MeshtimeFinding
        expr: max by (kind) (meshtime_mine_finding{kind!~"late|unseen|forked_roster|no_feed|archive_failing|no_spare_voter|cut_off"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The mine has the finding {{ $labels.kind }}. `meshtime mine` says what to do"}
      - alert: MeshtimeMineSplit
        expr: max(meshtime_mine_groups) > 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The mine keeps time in {{ $value }} separate groups"}
      - alert: MeshtimeArchiveFailing
        expr: meshtime_mine_archiving == 0 or meshtime_mine_finding{kind="archive_failing"} == 1 unless on () meshtime_mine_archiving == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A gateway cannot write to its archive. `meshtime mine` on {{ $labels.instance }} names it"}
      - alert: MeshtimeCableDown
        expr: meshtime_mine_gateways_out_of_touch > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not hear {{ $value }} of the other gateways"}

  - name: meshtime-daemon
    rules:
      - alert: MeshtimeDaemonDown
        expr: up{job="meshtime"} == 0 or meshtime_up == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The daemon on {{ $labels.instance }} does not answer"}
      # Every other rule is quiet while its metrics are old or gone. The uptime changes with each write, so no
      # host's date need be right.
      - alert: MeshtimeMetricsStale
        expr: meshtime_uptime_seconds == meshtime_uptime_seconds offset 150s
        labels: {severity: critical}
        annotations: {summary: "The metrics of {{ $labels.instance }} have stopped changing, so they show no new alarm. Check what writes them, and its disk"}
      # A host that is no longer scraped at all is let go after an hour.
      - alert: MeshtimeMetricsGone
        expr: >-
          (max_over_time(meshtime_up[1h]) or max_over_time(meshtime_up[7d]) and on (job, instance) up)
          unless meshtime_up unless on (job, instance) up{job="meshtime"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The metrics of {{ $labels.instance }} are gone. Check its exporter, and the file that it reads"}
      - alert: MeshtimeNoGatewayWatched
        expr: absent(meshtime_mine_archiving)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No gateway's metrics arrive, so no alarm in the mine raises an alert"}
      - alert: MeshtimeHostWarning
        expr: meshtime_host_warnings > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has trouble with its network, feed or host. `meshtime status` there says what"}
      - alert: MeshtimeBoundWide
        expr: meshtime_half_width_seconds{interval="mine"} > 200e-6
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The half-width on {{ $labels.instance }} is beyond 200 us, or there is none"}
      - alert: MeshtimeNeighbourFlagged
        expr: sum by (instance) (meshtime_neighbours{verdict=~"bad_.*"}) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has flagged a neighbour"}
      - alert: MeshtimeFewVoters
        expr: max(meshtime_votes_to_spare) < 1 or max(meshtime_mine_finding{kind="no_spare_voter"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The mine cannot lose another voter. See `meshtime status`, then `meshtime roster reseat`"}
      - alert: MeshtimeDiskFailing
        expr: meshtime_disk_failing == 1
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is full or failing, so stamps are refused"}
