# Alert rules for a scrape job named "understudy". docs/operations.md says what to do about each.
groups:
  - name: understudy
    rules:
      - alert: UnderstudyAgentDown
        expr: up{job="understudy"} == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: The agent on {{ $labels.instance }} does not answer.

      - alert: UnderstudyHostUnusable
        expr: understudy_unusable == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot run matches."

      - alert: UnderstudyHostUnreachable
        expr: understudy_reachable == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: No other agent reaches the peer port of {{ $labels.instance }}.

      - alert: UnderstudyArbiterUnreachable
        expr: understudy_arbiter_reachable == 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} cannot reach the arbiter, so a failure would pause its matches."

      - alert: UnderstudyArbiterLostData
        expr: time() - max(understudy_arbiter_data_loss_timestamp_seconds) < 3600
        labels:
          severity: warning
        annotations:
          summary: The arbiter has lost data. Check `match list --state unverified`.

      - alert: UnderstudyMatchesUnrecorded
        expr: understudy_unrecorded_members > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "The arbiter has lost the records of matches on {{ $labels.instance }}, so they cannot fail over."

      - alert: UnderstudyMatchesPaused
        expr: understudy_unprotected_replicas > 0
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} matches on {{ $labels.instance }} are waiting for a takeover or a new member."

      - alert: UnderstudyMatchesUnderreplicated
        expr: sum by (cause) (understudy_underreplicated_primaries) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} matches have fewer copies than they aim for, with the cause {{ $labels.cause }}."

      - alert: UnderstudyVoteUndecided
        expr: sum(increase(understudy_undecided_votes_total[1h])) > 0
        labels:
          severity: critical
        annotations:
          summary: No two members of a match agreed after a drift, so its state may be damaged.

      - alert: UnderstudyMatchLost
        # A restarted agent can record a loss before its first scrape, which `increase` misses.
        expr: |
          sum(increase(understudy_match_ends_total{outcome="lost"}[10m])) > 0
            or sum(understudy_match_ends_total{outcome="lost"}
              unless understudy_match_ends_total{outcome="lost"} offset 10m) > 0
            or max(understudy_unrecorded_losses) > 0
        labels:
          severity: critical
        annotations:
          summary: A match has lost too many members to continue.

      - alert: UnderstudyDrift
        expr: sum by (kind) (increase(understudy_drifts_total[10m])) > 0
        labels:
          severity: warning
        annotations:
          summary: The members of a match differed in their {{ $labels.kind }}.

      - alert: UnderstudyLongFreezes
        expr: |
          histogram_quantile(0.99,
            sum by (le) (rate(understudy_freeze_seconds_bucket{cause!="start"}[10m]))) > 1
        labels:
          severity: warning
        annotations:
          summary: More than 1% of recent failovers froze a match for over 1 s.

      - alert: UnderstudyRepeatedFailovers
        expr: sum(increase(understudy_reconfigurations_total{cause=~".+_lost"}[5m])) > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: Matches have been failing over for 30 minutes.

      - alert: UnderstudyMatchesOverloaded
        expr: sum by (cause) (understudy_overloaded_primaries) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} matches do not keep up with real time, because of {{ $labels.cause }}."

      - alert: UnderstudyHostSaturated
        expr: understudy_host_saturation_ratio >= 0.85
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value | humanizePercentage }} of the CPU of {{ $labels.instance }} is used or unavailable."

      - alert: UnderstudyShardSaturated
        expr: understudy_shard_saturation_ratio >= 0.85
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: Shard {{ $labels.shard }} of {{ $labels.instance }} is saturated, so its matches may be late.

      - alert: UnderstudyPacketsDropped
        expr: |
          sum by (instance, class) (rate(understudy_dropped_packets_total[2m]))
            / sum by (instance, class) (rate(understudy_received_packets_total[2m])) > 0.01
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} drops over 1% of its {{ $labels.class }} packets."

      - alert: UnderstudyCapacityLow
        expr: |
          sum(understudy_replicas{role=~"primary|backup"})
            / sum(understudy_replica_capacity and understudy_cordoned == 0) > 0.85
            or max(understudy_capacity_low) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Matches use more than 85% of the capacity that admission allows.

      - alert: UnderstudyPoolEmpty
        expr: sum(increase(understudy_allocations_total{outcome="pool_empty"}[5m])) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Allocations are refused because a pool has no ready match.
