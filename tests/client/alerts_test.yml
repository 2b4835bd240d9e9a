# For `promtool test rules`: each rule fires when it should, and not before.
rule_files: [../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'meshtime_mine_device_silent{instance="a", device="1", name="dead"}', values: 0 1x9}
      - {series: 'meshtime_mine_device_silent{instance="b", device="1", name="dead"}', values: 0 1x9}
      - {series: 'meshtime_mine_device_silent{instance="a", device="2", name="heard-by-b"}', values: 0 1x9}
      - {series: 'meshtime_mine_device_silent{instance="b", device="2", name="heard-by-b"}', values: 0x10}
      - {series: 'meshtime_mine_device_problem{device="3", name="liar", problem="flagged"}', values: _ 1x9}
      - {series: 'meshtime_mine_device_problem{device="4", name="slow", problem="backlog"}', values: _ 1x9}
      - {series: 'meshtime_mine_device_problem{device="5", name="thin", problem="too_thin"}', values: _ 1x9}
      - {series: 'meshtime_mine_finding{instance="a", kind="late"}', values: 0 1x9}
      - {series: 'meshtime_mine_finding{instance="a", kind="no_feed"}', values: 0 1x9}
      - {series: 'meshtime_mine_groups', values: 1 2x9}
      - {series: 'meshtime_mine_archiving{instance="a"}', values: 1 0x9}
      - {series: 'meshtime_mine_gateways_out_of_touch{instance="a"}', values: 0 1x9}
      - {series: 'up{job="meshtime", instance="scraped"}', values: 1 0x9}
      - {series: 'meshtime_up{instance="textfile"}', values: 1 0x9}
      - {series: 'meshtime_half_width_seconds{instance="a", interval="mine"}', values: 0.0001 Inf Inf Inf Inf Inf Inf}
      - {series: 'meshtime_neighbours{instance="a", verdict="bad_clock"}', values: 0 1x9}
      - {series: 'meshtime_votes_to_spare{instance="a"}', values: 3 0x9}
      - {series: 'meshtime_disk_failing{instance="a"}', values: 0 1x9}
      - {series: 'meshtime_host_warnings{instance="a"}', values: 0 1x9}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 0m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MeshtimeDeviceSilent"}', value: 1}
          - {labels: '{alertname="MeshtimeDeviceFlagged"}', value: 1}
          - {labels: '{alertname="MeshtimeDeviceNeedsAttention"}', value: 1}
          - {labels: '{alertname="MeshtimeMineSplit"}', value: 1}
          - {labels: '{alertname="MeshtimeArchiveFailing"}', value: 1}
          - {labels: '{alertname="MeshtimeCableDown"}', value: 1}
          - {labels: '{alertname="MeshtimeDaemonDown"}', value: 2}
          - {labels: '{alertname="MeshtimeBoundWide"}', value: 1}
          - {labels: '{alertname="MeshtimeNeighbourFlagged"}', value: 1}
          - {labels: '{alertname="MeshtimeDiskFailing"}', value: 1}
          - {labels: '{alertname="MeshtimeFewVoters"}', value: 1}
          - {labels: '{alertname="MeshtimeRecordsNotArchived"}', value: 1}
          - {labels: '{alertname="MeshtimeReportsMissing"}', value: 1}
          - {labels: '{alertname="MeshtimeNoFeed"}', value: 1}
          - {labels: '{alertname="MeshtimeHostWarning"}', value: 1}
  # What one gateway knows of another that is not scraped, and of the voters.
  - interval: 1m
    input_series:
      - {series: 'meshtime_mine_archiving{instance="a"}', values: 1x10}
      - {series: 'meshtime_mine_finding{instance="a", kind="archive_failing"}', values: 0 1x9}
      - {series: 'meshtime_mine_finding{instance="a", kind="no_spare_voter"}', values: 0 1x9}
      - {series: 'meshtime_mine_finding{instance="a", kind="unseen"}', values: 0 1x9}
      - {series: 'meshtime_mine_finding{instance="a", kind="forked_roster"}', values: 0 1x9}
      - {series: 'meshtime_mine_finding{instance="b", kind="forked_roster"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MeshtimeArchiveFailing"}', value: 1}
          - {labels: '{alertname="MeshtimeFewVoters"}', value: 1}
          - {labels: '{alertname="MeshtimeDevicesUnseen"}', value: 1}
          - {labels: '{alertname="MeshtimeRosterForked"}', value: 1}
  # An alarm fires at once and only once, however many gateways show it.
  - interval: 1m
    input_series:
      - {series: 'meshtime_mine_alarm_age_seconds{instance="a", device="3", name="fan", label="gas"}', values: 1+60x12}
      - {series: 'meshtime_mine_alarm_age_seconds{instance="b", device="3", name="fan", label="gas"}', values: 1+60x12}
      - {series: 'meshtime_mine_archiving{instance="a"}', values: 1x12}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MeshtimeAlarm", alertstate="firing"})', eval_time: 0m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 11m, exp_samples: []}
  # Metrics that stop, in each way, beside a gateway whose file is written once a minute and that restarts.
  - interval: 30s
    input_series:
      - {series: 'meshtime_mine_archiving{instance="sound"}', values: 1x200}
      - {series: 'meshtime_up{instance="sound"}', values: 1x200}
      - {series: 'meshtime_uptime_seconds{instance="sound"}', values: 60 60 120 120 180 180 5 5 65+30x192}
      - {series: 'meshtime_uptime_seconds{instance="frozen"}', values: 10 40x199}
      - {series: 'meshtime_up{job="node", instance="file deleted"}', values: 1 1 stale}
      - {series: 'up{job="node", instance="file deleted"}', values: 1x200}
      - {series: 'meshtime_up{job="node", instance="exporter dead"}', values: 1 1 stale}
      - {series: 'up{job="node", instance="exporter dead"}', values: 1 1 0x198}
      - {series: 'meshtime_up{job="node", instance="not scraped"}', values: 1 1 stale}
      - {series: 'up{job="node", instance="not scraped"}', values: 1 1 stale}
      - {series: 'up{job="node", instance="no meshtime"}', values: 1 1 0x198}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 1m, exp_samples: []}
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing", severity="critical"}[1h]))
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MeshtimeMetricsStale", instance="frozen"}', value: 1}
          - {labels: '{alertname="MeshtimeMetricsGone", instance="file deleted"}', value: 1}
          - {labels: '{alertname="MeshtimeMetricsGone", instance="exporter dead"}', value: 1}
          - {labels: '{alertname="MeshtimeMetricsGone", instance="not scraped"}', value: 1}
      - {expr: 'count_over_time(ALERTS{instance="sound"}[2h])', eval_time: 90m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{instance="frozen"}', value: 1}
          - {labels: '{instance="file deleted"}', value: 1}
          - {labels: '{instance="exporter dead"}', value: 1}
  # Every kind of finding has an alert. A stretch that is cut off has one for each silent device.
  - interval: 1m
    input_series:
      - {series: 'meshtime_mine_finding{kind="old_survey"}', values: 1x9}
      - {series: 'meshtime_mine_finding{kind="of a later release"}', values: 1x9}
      - {series: 'meshtime_mine_archiving', values: 1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MeshtimeFinding"}', value: 2}
  # Metrics that never came, or only from a device that is no gateway.
  - interval: 1m
    input_series:
      - {series: 'meshtime_up{instance="sensor"}', values: _ _ 1x5}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[1h])
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="MeshtimeNoGatewayWatched", alertstate="firing", severity="critical"}', value: 5}
