# The thresholds are starting points. alerts.test.yaml has a case for each rule.
groups:
  - name: lockstep
    rules:
      - alert: LockstepNodeDown
        expr: up{job=~".*lockstep.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it; its disk may be empty."

      - alert: LockstepNoSequencer
        expr: >-
          sum by (job) (lockstep_sequencer) < 1
          or sum by (job) (up{job=~".*lockstep.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No commit can complete. Check the catalog's quorum, and that a node has the sequencer duty.

      - alert: LockstepInternalErrors
        # A series starts at its first error, which increase() would miss.
        expr: >-
          sum by (job, instance) (
            increase(lockstep_request_seconds_count{status="500"}[5m]) > 0
            or (
              lockstep_request_seconds_count{status="500"}
              unless max_over_time(lockstep_request_seconds_count{status="500"}[1h] offset 5m)
            )
          )
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has met a damaged object or a defect. Read its log, and run lockstep verify."

      - alert: LockstepBackendUnavailable
        expr: sum by (job, instance) (rate(lockstep_request_seconds_count{status="503"}[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the catalog or the store."

      - alert: LockstepOverloaded
        expr: sum by (job) (rate(lockstep_request_seconds_count{status="429"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Requests are refused for overload, a compaction backlog or a quota. Add nodes.

      - alert: LockstepQueriesSlow
        expr: >-
          histogram_quantile(0.99, sum by (job, le) (
            rate(lockstep_request_seconds_bucket{operation="POST /v1/query", status="200"}[5m])
          )) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The query p99 is above 1 s. The console shows the slow nodes and statements.

      - alert: LockstepTableBehind
        expr: max by (job, dataset, table) (lockstep_table_backlog) > 1024
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Writes to {{ $labels.dataset }}.{{ $labels.table }} are refused at a backlog of 2,048. Add nodes with the maintenance duty."

      - alert: LockstepTableStalled
        # It starts for a table that had a commit in each minute of the half hour before, and ends
        # with the next commit.
        expr: >-
          max by (job, dataset, table) (lockstep_table_idle_seconds) > 600
          and on (job, dataset, table) (
            max by (job, dataset, table) (max_over_time(lockstep_table_idle_seconds[30m] offset 11m)) < 60
            and max by (job, dataset, table) (lockstep_table_idle_seconds offset 41m)
            or ALERTS{alertname="LockstepTableStalled"}
          )
        labels: {severity: warning}
        annotations:
          summary: "The frequent commits to {{ $labels.dataset }}.{{ $labels.table }} have stopped. Check its writer."

      - alert: LockstepBacklogGrowing
        expr: sum by (job) (deriv(lockstep_compaction_backlog[10m])) > 0.2
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Compaction is slower than ingest. Add nodes with the maintenance duty before writes are refused.

      - alert: LockstepCompactionFailing
        expr: lockstep_compaction_failing_tables > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot compact a file. Its log names the table; run lockstep verify."

      - alert: LockstepMaintenanceFailing
        expr: increase(lockstep_maintenance_failures_total[10m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Compaction or cleanup keeps failing on {{ $labels.instance }}. Its log has the cause."

      - alert: LockstepBackupOld
        expr: time() - (max by (job) (lockstep_last_backup_seconds) > 0) > 26 * 3600
        labels: {severity: warning}
        annotations:
          summary: The last scheduled backup is more than 26 hours old.
