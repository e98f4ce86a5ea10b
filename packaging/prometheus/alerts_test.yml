# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a start, a drain and a brief failover raise no alert
    interval: 1m
    input_series:
      - { series: 'up{job="understudy",instance="a"}', values: 1x60 }
      - { series: 'understudy_arbiter_reachable{instance="a"}', values: 1x60 }
      - { series: 'understudy_unprotected_replicas{instance="a"}', values: 0x60 }
      - { series: 'understudy_underreplicated_primaries{instance="a",cause="pending"}', values: 0x58 150x1 }
      - { series: 'understudy_undecided_votes_total{instance="a"}', values: 0x60 }
      - { series: 'understudy_arbiter_data_loss_timestamp_seconds{instance="a"}', values: 0x60 }
      - { series: 'understudy_unrecorded_members{instance="a"}', values: 0x60 }
      - { series: 'understudy_match_ends_total{outcome="ended"}', values: 0+30x60 }
      - { series: 'understudy_reconfigurations_total{cause="migration"}', values: 0+9x60 }
      - { series: 'understudy_reconfigurations_total{cause="primary_lost"}', values: 0x55 150x4 }
      - { series: 'understudy_freeze_seconds_bucket{cause="start",le="1.0"}', values: 0x60 }
      - { series: 'understudy_freeze_seconds_bucket{cause="start",le="3.0"}', values: 0+9x60 }
      - { series: 'understudy_freeze_seconds_bucket{cause="start",le="+Inf"}', values: 0+9x60 }
      - { series: 'understudy_replicas{instance="a",role="primary"}', values: 300x60 }
      - { series: 'understudy_replicas{instance="a",role="spare"}', values: 200x60 }
      - { series: 'understudy_replica_capacity{instance="a"}', values: 512x60 }
      - { series: 'understudy_cordoned{instance="a"}', values: 0x60 }
      - { series: 'understudy_unusable{instance="a"}', values: 0x60 }
      - { series: 'understudy_host_saturation_ratio{instance="a"}', values: 0.8x59 0.95 }
      - { series: 'understudy_shard_saturation_ratio{instance="a",shard="0"}', values: 0.8x59 1 }
      - { series: 'understudy_received_packets_total{instance="a",class="player"}', values: 0+1000x60 }
      - { series: 'understudy_dropped_packets_total{instance="a",class="player",shard="0"}', values: 0x58 900x1 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 60m, exp_samples: [] }

  - name: a loss raises its alert while its hosts are down, and when a restarted one records it
    interval: 1m
    input_series:
      - { series: 'understudy_unrecorded_losses{instance="a"}', values: 0x9 1x19 0x29 }
      - { series: 'understudy_match_ends_total{instance="b",outcome="lost"}', values: 0x9 _x20 1x29 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 5m, exp_samples: [] }
      - { expr: count(ALERTS), eval_time: 25m, exp_samples: [{ labels: "{}", value: 1 }] }
      - { expr: count(ALERTS), eval_time: 35m, exp_samples: [{ labels: "{}", value: 1 }] }
      - { expr: count(ALERTS), eval_time: 50m, exp_samples: [] }

  - name: the reserve for a rack counts against the capacity
    interval: 1m
    input_series:
      - { series: 'understudy_capacity_low{instance="a"}', values: 1x10 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertstate="firing"})', eval_time: 10m, exp_samples: [{ labels: "{}", value: 1 }] }

  - name: each condition raises its alert
    interval: 1m
    input_series:
      - { series: 'up{job="understudy",instance="a"}', values: 0x60 }
      - { series: 'understudy_arbiter_reachable{instance="b"}', values: 0x60 }
      - { series: 'understudy_unprotected_replicas{instance="b"}', values: 3x60 }
      - { series: 'understudy_underreplicated_primaries{instance="b",cause="no_host"}', values: 3x60 }
      - { series: 'understudy_undecided_votes_total{instance="b"}', values: 0x55 1x4 }
      - { series: 'understudy_arbiter_data_loss_timestamp_seconds{instance="b"}', values: 0x55 3300x4 }
      - { series: 'understudy_unrecorded_members{instance="b"}', values: 0x55 1x4 }
      - { series: 'understudy_match_ends_total{outcome="lost"}', values: 0x55 1x4 }
      - { series: 'understudy_drifts_total{kind="output"}', values: 0x55 1x4 }
      - { series: 'understudy_reconfigurations_total{cause="backup_lost"}', values: 0+1x60 }
      - { series: 'understudy_freeze_seconds_bucket{cause="backup_lost",le="1.0"}', values: 0x60 }
      - { series: 'understudy_freeze_seconds_bucket{cause="backup_lost",le="3.0"}', values: 0+1x60 }
      - { series: 'understudy_freeze_seconds_bucket{cause="backup_lost",le="+Inf"}', values: 0+1x60 }
      - { series: 'understudy_replicas{instance="b",role="primary"}', values: 480x60 }
      - { series: 'understudy_replica_capacity{instance="b"}', values: 512x60 }
      - { series: 'understudy_cordoned{instance="b"}', values: 0x60 }
      - { series: 'understudy_replica_capacity{instance="c"}', values: 512x60 }
      - { series: 'understudy_cordoned{instance="c"}', values: 1x60 }
      - { series: 'understudy_unusable{instance="c"}', values: 1x60 }
      - { series: 'understudy_reachable{instance="c"}', values: 0x60 }
      - { series: 'understudy_overloaded_primaries{cause="saturation"}', values: 2x60 }
      - { series: 'understudy_host_saturation_ratio{instance="b"}', values: 0.9x60 }
      - { series: 'understudy_shard_saturation_ratio{instance="b",shard="1"}', values: 1x60 }
      - { series: 'understudy_received_packets_total{instance="b",class="player"}', values: 0+1000x60 }
      - { series: 'understudy_dropped_packets_total{instance="b",class="player",shard="1"}', values: 0+20x60 }
      - { series: 'understudy_allocations_total{instance="b",outcome="pool_empty"}', values: 0+1x60 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 60m
        exp_samples: [{ labels: "{}", value: 19 }]
