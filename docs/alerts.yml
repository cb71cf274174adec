# Prometheus alert rules. Scrape /metrics on every node, in a job named "tidemark".
groups:
  - name: tidemark
    rules:
      - alert: TidemarkOwnersDisagree
        expr: tidemark_digest_mismatches_total > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} and another owner computed different finals."
          description: This must never happen. Keep the data folders, and run `tidemark audit`.

      - alert: TidemarkInternalErrors
        expr: increase(tidemark_internal_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A view or a read has met a bug on {{ $labels.instance }}."
          description: Only that one fails. `tidemark status` names a view, and the node's log has the cause.

      # A node that has just started reports a short lag, and must not hide a stall by restarting.
      - alert: TidemarkFinalsStalled
        expr: min(tidemark_frontier_lag_seconds unless tidemark_uptime_seconds < 10) > 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No window has become final for {{ $value | humanizeDuration }}."
          description: "`tidemark status` gives the cause, and what to do. If you set `grace`, add it to this limit."

      - alert: TidemarkClusterDown
        expr: absent(tidemark_frontier_lag_seconds unless tidemark_uptime_seconds < 10)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node answers, or none stays up.
          description: Start the nodes, and read their logs. If they do run, Prometheus can't reach them.

      - alert: TidemarkPartitionsStalled
        expr: max(tidemark_partitions) - (count(count by (partition) (tidemark_partition_owned)) or vector(0)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node gives the finals of {{ $value }} partitions."
          description: "`tidemark members list` says which, and what their owners are doing."

      - alert: TidemarkEntriesUnavailable
        expr: max by (lane) (tidemark_lane_entries_unavailable) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Some finals wait for entries of {{ $labels.lane }}'s lane that no running node has."
          description: "`tidemark status` says which times they cover, and which nodes to start."

      - alert: TidemarkFinalsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tidemark_time_to_final_seconds_bucket[10m]))) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One window in a hundred takes over {{ $value | humanizeDuration }} to be final."
          description: Look for a wide clock, a slow disk or a node that is short of CPU.

      # A node that has started computes its views again, so it is behind for a while.
      - alert: TidemarkViewBehind
        expr: tidemark_view_lag_seconds > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The view {{ $labels.view }} is {{ $value | humanizeDuration }} behind on {{ $labels.instance }}, so its alerts may be late."
          description: Its alerts come late, but the lag loses none. If the lag grows, give the owners more cores or memory, or drop a view.

      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: Other nodes take its place within seconds. `tidemark status` says whether it is down, cut off or refused.

      - alert: TidemarkOneFailureFromStall
        expr: |
          count by (instance) (
            (tidemark_lane_votes and on (lane) sum by (lane) (tidemark_lane_votes) == scalar(floor(max(tidemark_replicas) / 2) + 1))
            or (tidemark_partition_owned and on (partition) sum by (partition) (tidemark_partition_owned) == 1))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Finals would stall if {{ $labels.instance }} failed now."
          description: Don't restart it. `tidemark members list` says which copies are missing.

      - alert: TidemarkLaneCopyMissing
        expr: sum by (lane) (tidemark_lane_votes) < scalar(max(tidemark_replicas))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The lane of {{ $labels.lane }} has only {{ $value }} voting copies."
          description: No node could take the place of the missing one. Bring nodes back, or add some.

      - alert: TidemarkHistoryMissing
        expr: tidemark_missing_copies > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} still lacks history that it should hold."
          description: Take no other disk away until it is whole. `tidemark members list` says what is being copied.

      - alert: TidemarkNodeNotReady
        expr: tidemark_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready."
          description: Its /readyz says why.

      - alert: TidemarkClockUntrusted
        expr: tidemark_clock_trusted == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong or too wide, so it refuses events."
          description: Check `chronyc tracking` there. The node serves again once its clock is good.

      - alert: TidemarkClocksJumped
        expr: max(abs(tidemark_clock_jump_seconds)) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Most clocks have jumped by {{ $value | humanizeDuration }}, so nodes refuse events."
          description: Repair the clocks. Only if they are right now, run `tidemark clock accept`.

      - alert: TidemarkDiskFull
        expr: increase(tidemark_events_refused_total{code="disk-full"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses events because its disk is full, or those of its lane."
          description: "`tidemark status` names the full disks. Add space, or shorten `keep`."

      - alert: TidemarkDiskFullWithinADay
        expr: predict_linear(tidemark_disk_free_bytes[1h], 24 * 3600) < 2^30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "At the last hour's rate, {{ $labels.instance }}'s disk will be full within a day."
          description: Add space, set `cold`, or shorten `keep` or `keep_local`.

      - alert: TidemarkCertificateExpiring
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}'s certificate, or its authority's, ends within two weeks."
          description: Run `tidemark init --renew NAME`, and copy the two files to the node. It needs no restart.

      - alert: TidemarkNodeImpaired
        expr: tidemark_impaired == 1 unless tidemark_spared == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slow, starved or short of room, so other nodes do its work."
          description: Its `tidemark_trouble` says which. It takes its work back once it is well.

      - alert: TidemarkOverloaded
        expr: rate(tidemark_events_refused_total{code="overloaded"}[5m]) > ignoring (code) 0.01 * rate(tidemark_events_saved_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} turns away over 1% of its events."
          description: Spread producers over more nodes, or give it a faster disk.

      - alert: TidemarkEventsLate
        expr: sum(rate(tidemark_events_refused_total{code=~"past-horizon|frontier-passed"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Producers send events too late to be counted.
          description: A producer that brings its own stamps needs a hold, or the cluster needs `grace`.

      - alert: TidemarkConflictingCopies
        expr: sum(increase(tidemark_conflicting_copies_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: Events were saved under one id with different amounts or devices, and only one of each counts.
          description: "`tidemark audit --conflicts FILE` lists them. A correction or a refund needs an id of its own."

      - alert: TidemarkDiskErrors
        expr: increase(tidemark_disk_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Calls to {{ $labels.instance }}'s disk fail, and are repeated."
          description: Its log has the error. Look at the limit on open files, at free space and at the device.

      - alert: TidemarkFinalsDamaged
        expr: increase(tidemark_archive_rebuilds_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} had damaged finals, and replaces them."
          description: Nothing was lost, but the disk may be failing.

      - alert: TidemarkDiskDamaged
        expr: increase(tidemark_entries_repaired_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} had damaged log entries, and fetched them from a replica."
          description: Nothing was lost, but the disk may be failing.

      - alert: TidemarkColdStoreBehind
        expr: tidemark_cold_lag_seconds > 300
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has history that has waited over five minutes for the cold store."
          description: The store is slow, down or full, or no second owner confirms some finals. Nothing is lost, but the disks fill. See docs/reference/cold-store.md.

      - alert: TidemarkColdStoreFailing
        expr: tidemark_cold_failing == 1 or increase(tidemark_cold_errors_total[5m]) > 3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't use the cold store."
          description: "'cold' in its /v1/status has the reason. Reads of history that only the store has get 503."

      - alert: TidemarkColdStoreDamaged
        expr: increase(tidemark_cold_damaged_reads_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The cold store has given {{ $labels.instance }} damaged bytes, or lacks an object."
          description: No answer was made from them. Run 'tidemark audit --cold', since the store may have the only copy.

      - alert: TidemarkClientsTurnedAway
        expr: rate(tidemark_client_refusals_total[5m]) > 0 or rate(tidemark_client_evictions_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} turns away clients of {{ $labels.token }}, for lack of {{ $labels.resource }}."
          description: tidemark_client_usage shows who holds it. See docs/reference/limits.md.
