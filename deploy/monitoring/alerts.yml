# `runbook` is a heading of docs/guides/runbook.md.
groups:
  - name: tideline
    rules:
      - alert: TidelineNodeDown
        expr: up{job="tideline"} == 0
        for: 2m
        labels: {severity: warning, runbook: a-node-is-down}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: TidelineNodeNotReady
        expr: tideline_ready == 0
        for: 30m
        labels: {severity: warning, runbook: a-node-is-down}
        annotations: {summary: "{{ $labels.instance }} has been catching up for half an hour"}

      - alert: TidelineNoLeader
        expr: avg by (job) (tideline_log_has_leader) < 0.5
        for: 1m
        labels: {severity: page, runbook: a-lost-majority}
        annotations: {summary: Most nodes know of no leader and refuse every request}

      # Of two zones, one always has a majority.
      - alert: TidelineZoneIndispensable
        expr: min by (job) (tideline_zones_indispensable and tideline_zones > 2) > 0
        for: 15m
        labels: {severity: warning, runbook: a-zone-is-down}
        annotations: {summary: The loss of one zone would stop searches or writes}

      - alert: TidelineDataLost
        expr: tideline_replicas_lost > 0
        for: 1m
        labels: {severity: page, runbook: every-copy-of-a-write-is-lost}
        annotations: {summary: "{{ $labels.instance }} needs data that no node has"}

      # A series of errors begins with its first error, which `increase` alone would miss.
      - alert: TidelineDiskFull
        expr: >
          increase(tideline_errors_total{code="disk_full"}[10m]) > 0
          or (tideline_errors_total{code="disk_full"} unless tideline_errors_total offset 10m)
        labels: {severity: page, runbook: a-full-disk}
        annotations: {summary: "Writes through {{ $labels.instance }} were refused by a disk"}

      - alert: TidelineRefusals
        expr: >
          sum by (job) (rate(tideline_errors_total{route=~"/v1/.*",
            code=~"overloaded|shard_.*|no_quorum|outcome_unknown|incomplete|corrupt_data"}[5m]))
          / sum by (job) (rate(tideline_request_duration_seconds_count{route=~"/v1/.*"}[5m])) > 0.01
        for: 5m
        labels: {severity: page, runbook: slow-or-refused-searches}
        annotations: {summary: Over 1% of requests fail through no fault of their own}

      - alert: TidelineSlowSearches
        expr: >
          histogram_quantile(0.99, sum by (job, le)
            (rate(tideline_request_duration_seconds_bucket{route="/v1/collections/{name}/search"}[5m]))) > 1
        for: 10m
        labels: {severity: warning, runbook: slow-or-refused-searches}
        annotations: {summary: One search in a hundred takes over a second}

      - alert: TidelineReplicaLags
        expr: tideline_replication_lag_writes > 100 and tideline_ready == 1
        for: 10m
        labels: {severity: warning, runbook: slow-or-refused-searches}
        annotations: {summary: "A replica on {{ $labels.instance }} can't keep up with the writes"}

      # The rest warn of what a node can run out of. docs/reference/limits.md has the list.
      - alert: TidelineDiskFilling
        expr: predict_linear(tideline_disk_free_bytes[1h], 6 * 3600) < 2^30
        for: 10m
        labels: {severity: warning, runbook: a-full-disk}
        annotations: {summary: "{{ $labels.instance }} will have under 1 GiB of disk left within six hours"}

      - alert: TidelineAuditFilling
        expr: predict_linear(tideline_audit_room_bytes[1h], 6 * 3600) < 2^24
        for: 10m
        labels: {severity: warning, runbook: a-full-disk}
        annotations: {summary: "{{ $labels.instance }} will have no room for its audit log within six hours"}

      - alert: TidelineMemoryFilling
        expr: tideline_memory_used_bytes / tideline_memory_limit_bytes > 0.65
        for: 10m
        labels: {severity: warning, runbook: full-memory}
        annotations: {summary: "{{ $labels.instance }} will soon have no memory for new documents"}

      - alert: TidelineMemoryFull
        expr: >
          increase(tideline_errors_total{code="memory_full"}[10m]) > 0
          or (tideline_errors_total{code="memory_full"} unless tideline_errors_total offset 10m)
        labels: {severity: page, runbook: full-memory}
        annotations: {summary: "Writes through {{ $labels.instance }} were refused for want of memory"}

      - alert: TidelineWaitingForRoom
        expr: increase(tideline_background_failures_total{code=~"disk_full|memory_full"}[5m]) > 0
        for: 10m
        labels: {severity: warning, runbook: a-full-disk}
        annotations: {summary: "{{ $labels.instance }} can't {{ $labels.task }}: {{ $labels.code }}"}

      - alert: TidelineMapsFilling
        expr: tideline_maps / tideline_maps_limit > 0.7
        for: 10m
        labels: {severity: warning, runbook: other-limits}
        annotations: {summary: "{{ $labels.instance }} is running out of memory maps"}

      - alert: TidelineDescriptorsFilling
        expr: process_open_fds{job="tideline"} / process_max_fds > 0.7
        for: 5m
        labels: {severity: warning, runbook: other-limits}
        annotations: {summary: "{{ $labels.instance }} is running out of file descriptors"}

      - alert: TidelineManyThreads
        expr: process_threads > 100 + 8 * tideline_cores
        for: 10m
        labels: {severity: warning, runbook: other-limits}
        annotations: {summary: "Work on {{ $labels.instance }} is piling up in its threads"}

      - alert: TidelineWriteQueueLong
        expr: max by (job) (tideline_longest_write_queue) > 13000
        for: 1m
        labels: {severity: page, runbook: other-limits}
        annotations: {summary: "The replicas of a shard are not saving its writes, which will soon be refused"}
