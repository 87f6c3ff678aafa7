# For `promtool test rules`: a healthy node raises nothing, and each fault raises its alert.
rule_files: [alerts.yml]
tests:
  - name: healthy
    interval: 1m
    input_series:
      - {series: 'up{job="tideline"}', values: 1x40}
      - {series: tideline_ready, values: 0x5 1x35}
      - {series: tideline_log_has_leader, values: 1x40}
      - {series: tideline_replicas_lost, values: 0x40}
      - {series: tideline_zones, values: 3x40}
      - {series: tideline_zones_indispensable, values: 0x40}
      - {series: tideline_replication_lag_writes, values: 3x40}
      - {series: 'tideline_errors_total{route="/v1/rerun", code="disk_full"}', values: 1x40}
      - {series: 'tideline_errors_total{route="/v1/rerun", code="invalid_request"}', values: 0+50x40}
      - {series: 'tideline_errors_total{route="/readyz", code="no_quorum"}', values: 0+50x40}
      - {series: 'tideline_request_duration_seconds_count{route="/v1/rerun"}', values: 0+100x40}
      - {series: tideline_disk_free_bytes, values: 9000000000x40}
      - {series: tideline_audit_room_bytes, values: 9000000000x40}
      - {series: tideline_memory_used_bytes, values: 60x40}
      - {series: tideline_memory_limit_bytes, values: 100x40}
      - {series: 'tideline_background_failures_total{code="disk_full"}', values: 3x40}
      - {series: tideline_maps, values: 60x40}
      - {series: tideline_maps_limit, values: 100x40}
      - {series: 'process_open_fds{job="tideline"}', values: 60x40}
      - {series: 'process_max_fds{job="tideline"}', values: 100x40}
      - {series: process_threads, values: 60x40}
      - {series: tideline_cores, values: 4x40}
      - {series: tideline_longest_write_queue, values: 4096x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 40m, exp_samples: []}

  - name: everything wrong
    interval: 1m
    input_series:
      - {series: 'up{job="tideline"}', values: 0x40}
      - {series: 'tideline_ready{instance="a"}', values: 0x40}
      - {series: 'tideline_ready{instance="b"}', values: 1x40}
      - {series: 'tideline_replication_lag_writes{instance="b"}', values: 500x40}
      - {series: tideline_log_has_leader, values: 0x40}
      - {series: tideline_replicas_lost, values: 1x40}
      - {series: tideline_zones, values: 3x40}
      - {series: tideline_zones_indispensable, values: 1x40}
      - {series: 'tideline_errors_total{code="disk_full"}', values: _x35 1x5}
      - {series: 'tideline_errors_total{route="/v1/rerun", code="shard_rejoining"}', values: 0+2x40}
      - {series: 'tideline_request_duration_seconds_count{route="/v1/rerun"}', values: 0+100x40}
      - series: 'tideline_request_duration_seconds_bucket{route="/v1/collections/{name}/search", le="1"}'
        values: 0+95x40
      - series: 'tideline_request_duration_seconds_bucket{route="/v1/collections/{name}/search", le="2.5"}'
        values: 0+100x40
      - series: 'tideline_request_duration_seconds_bucket{route="/v1/collections/{name}/search", le="+Inf"}'
        values: 0+100x40
      - {series: tideline_disk_free_bytes, values: 9000000000-100000000x40}
      - {series: tideline_audit_room_bytes, values: 9000000000-100000000x40}
      - {series: tideline_memory_used_bytes, values: 70x40}
      - {series: tideline_memory_limit_bytes, values: 100x40}
      - {series: 'tideline_background_failures_total{code="disk_full"}', values: 0+60x40}
      - {series: tideline_maps, values: 80x40}
      - {series: tideline_maps_limit, values: 100x40}
      - {series: 'process_open_fds{job="tideline"}', values: 80x40}
      - {series: 'process_max_fds{job="tideline"}', values: 100x40}
      - {series: process_threads, values: 200x40}
      - {series: tideline_cores, values: 4x40}
      - {series: tideline_longest_write_queue, values: 14000x40}
      - {series: 'tideline_errors_total{code="memory_full"}', values: _x35 1x5}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 40m
        exp_samples: [{labels: "{}", value: 18}]
