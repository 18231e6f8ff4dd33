# Prometheus alert rules for store nodes. They assume one scrape job per cluster, with a name that
# starts with "revmirror". docs/monitoring.md describes the metrics.
groups:
  - name: revmirror
    rules:
      - alert: RevmirrorNoLeader
        expr: max by (job) (up{job=~"revmirror.*"}) unless max by (job) (revmirror_is_leader == 1)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.job }} has no leader, so commits and default reads are refused. Run `revmirror status`."

      - alert: RevmirrorReplicasDiverge
        expr: revmirror_divergent_peers > 0
        labels: { severity: critical }
        annotations:
          summary: "The data of {{ $labels.instance }} differs from a peer's. Run `revmirror verify`."

      - alert: RevmirrorNodeDown
        expr: up{job=~"revmirror.*"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: RevmirrorNodeNotReady
        expr: revmirror_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is recovering, lagging or partitioned. /readyz gives the cause."

      - alert: RevmirrorFrequentElections
        expr: max by (job) (changes(revmirror_term[15m])) > 6
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.job }} had {{ $value }} elections in 15 minutes. Check the disks and the network."

      - alert: RevmirrorSlowCommits
        expr: histogram_quantile(0.99, sum by (job, le) (rate(revmirror_commit_latency_seconds_bucket[5m]))) > 0.02
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The commit p99 of {{ $labels.job }} exceeds 20 ms."

      - alert: RevmirrorOverloaded
        expr: sum by (job) (rate(revmirror_commit_failures_total{code="OVERLOADED"}[5m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.job }} refuses commits as OVERLOADED. `revmirror status` lists the hottest entries."

      - alert: RevmirrorMirrorsNotServing
        expr: max by (job, mirror, host, id) (revmirror_mirror_serving) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Mirror {{ $labels.mirror }} on {{ $labels.host }} refuses default reads, or is suspended or partitioned."

      - alert: RevmirrorBackupLags
        expr: revmirror_backups_max_lag_revisions > clamp_min(delta(revmirror_revision[1m]), 0)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "A continuous backup of {{ $labels.job }} is over a minute behind, or has lost files. Its output has the cause."

      - alert: RevmirrorBackupMissing
        expr: sum by (job) (revmirror_backups) == 0 and max by (job) (max_over_time(revmirror_backups[7d])) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The continuous backup of {{ $labels.job }} has stopped, or cannot write to its disk."

      - alert: RevmirrorIndexBuildFailed
        expr: count by (job, index) (revmirror_index_build_ratio{state="FAILED"} and on (job, instance) revmirror_ready == 1) > 0
        labels: { severity: warning }
        annotations:
          summary: "The build of index {{ $labels.index }} failed. `revmirror status` names the row."

      - alert: RevmirrorQuotaExceeded
        expr: max by (job) (revmirror_writes_restricted) == 1 or sum by (job) (increase(revmirror_commit_failures_total{code="QUOTA_EXCEEDED"}[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.job }} refuses growing writes. `revmirror status` names the quota."

      - alert: RevmirrorMemoryNearQuota
        expr: revmirror_memory_used_bytes / revmirror_memory_quota_bytes > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory quota."

      - alert: RevmirrorDiskNearQuota
        expr: revmirror_disk_used_bytes / revmirror_disk_quota_bytes > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its disk quota."

      - alert: RevmirrorDiskSpaceLow
        expr: revmirror_disk_space_low == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The file system of {{ $labels.instance }} has too little free space. The node exits once it is full."

      - alert: RevmirrorCheckpointsFail
        expr: revmirror_checkpoint_consecutive_failures >= 3
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write checkpoints, so its log grows. Its output has the cause."

      # Lower the threshold if certificates are renewed later than 14 days before they expire.
      - alert: RevmirrorCertificateExpires
        expr: ({__name__=~"revmirror_(mirror_)?certificate_expiry_timestamp_seconds"} > 0) - time() < 14 * 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. If it was renewed, the log says why it is not in use."

      - alert: RevmirrorExpiryLags
        expr: revmirror_expiry_lag_seconds > 60
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A row has been due for {{ $value | humanizeDuration }} by the clock of {{ $labels.instance }}, and can still be read. Check the clocks and the disks."

      - alert: RevmirrorSchemaViolated
        expr: max by (job) (revmirror_schemas_violated) > 0
        labels: { severity: warning }
        annotations:
          summary: "Rows that an earlier release saved violate a schema in force. `revmirror schema list` names them."
