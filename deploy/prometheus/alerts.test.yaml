# promtool test rules alerts.test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster with an idle table raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="lockstep", instance="a"}', values: 1x90}
      - {series: 'up{job="other", instance="b"}', values: 0x90}
      - {series: 'lockstep_sequencer{job="lockstep", instance="a"}', values: 1x90}
      - {series: 'lockstep_request_seconds_count{job="lockstep", instance="a", status="500"}', values: 3x90}
      - {series: 'lockstep_table_backlog{job="lockstep", dataset="d", table="t"}', values: 40x90}
      - {series: 'lockstep_table_idle_seconds{job="lockstep", dataset="d", table="t"}', values: 0+60x90}
      - {series: 'lockstep_last_backup_seconds{job="lockstep", instance="a"}', values: 0x90}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 90m, exp_samples: []}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="lockstep", instance="a"}', values: 0x1600}
      - {series: 'lockstep_request_seconds_count{job="lockstep", instance="b", status="500"}', values: _x1598 1 1}
      - {series: 'lockstep_request_seconds_count{job="lockstep", instance="b", status="503"}', values: 0+1x1600}
      - {series: 'lockstep_request_seconds_count{job="lockstep", instance="b", status="429"}', values: 0+1x1600}
      - {series: 'lockstep_request_seconds_bucket{job="lockstep", operation="POST /v1/query", status="200", le="1.0"}', values: 0+90x1600}
      - {series: 'lockstep_request_seconds_bucket{job="lockstep", operation="POST /v1/query", status="200", le="2.5"}', values: 0+100x1600}
      - {series: 'lockstep_request_seconds_bucket{job="lockstep", operation="POST /v1/query", status="200", le="+Inf"}', values: 0+100x1600}
      - {series: 'lockstep_table_backlog{job="lockstep", dataset="d", table="t"}', values: 1500x1600}
      - {series: 'lockstep_table_idle_seconds{job="lockstep", dataset="d", table="t"}', values: 2x1500 60+60x100}
      - {series: 'lockstep_compaction_backlog{job="lockstep", instance="b"}', values: 0+20x1600}
      - {series: 'lockstep_compaction_failing_tables{job="lockstep", instance="b"}', values: 1x1600}
      - {series: 'lockstep_maintenance_failures_total{job="lockstep", instance="b"}', values: 0+1x1600}
      - {series: 'lockstep_last_backup_seconds{job="lockstep", instance="b"}', values: 1x1600}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1599m
        exp_samples:
          - {labels: '{alertname="LockstepNodeDown"}', value: 1}
          - {labels: '{alertname="LockstepNoSequencer"}', value: 1}
          - {labels: '{alertname="LockstepInternalErrors"}', value: 1}
          - {labels: '{alertname="LockstepBackendUnavailable"}', value: 1}
          - {labels: '{alertname="LockstepOverloaded"}', value: 1}
          - {labels: '{alertname="LockstepQueriesSlow"}', value: 1}
          - {labels: '{alertname="LockstepTableBehind"}', value: 1}
          - {labels: '{alertname="LockstepTableStalled"}', value: 1}
          - {labels: '{alertname="LockstepBacklogGrowing"}', value: 1}
          - {labels: '{alertname="LockstepCompactionFailing"}', value: 1}
          - {labels: '{alertname="LockstepMaintenanceFailing"}', value: 1}
          - {labels: '{alertname="LockstepBackupOld"}', value: 1}
