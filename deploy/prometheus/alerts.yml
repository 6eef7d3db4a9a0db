groups:
  - name: tollgate
    rules:
      - alert: TollgateRegionRefuses
        expr: max by (region) (tollgate_gate_ready or 0 * up{job="tollgate-gate"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No gate in {{ $labels.region }} is deciding"
          runbook: docs/runbook.md#a-stale-region

      - alert: TollgateCallsRefused
        expr: |
          sum by (region) (rate(tollgate_gate_decisions_total{decision="retry"}[1m]))
          / sum by (region) (rate(tollgate_gate_decisions_total[1m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.region }} answers 503 to more than 1% of calls"
          runbook: docs/runbook.md#a-stale-region

      - alert: TollgateNoLeader
        expr: max(tollgate_keeper_has_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No change can be saved, not even a revocation"
          runbook: docs/runbook.md#a-total-power-cut

      - alert: TollgateNoVoterToSpare
        expr: |
          max(tollgate_keeper_voters_current) <= floor(max(tollgate_keeper_voters) / 2) + 1
          < max(tollgate_keeper_voters)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "One more lost voter stops every region"
          runbook: docs/runbook.md#a-dead-region

      - alert: TollgateNodeDown
        expr: up{job=~"tollgate-(keeper|gate)"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/runbook.md#a-dead-region

      - alert: TollgateGateStale
        expr: |
          tollgate_gate_ready == 0
          and on (region) max by (region) (tollgate_gate_ready) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has no lease, though its region has"
          runbook: docs/runbook.md#a-stale-region

      - alert: TollgateLeaseAging
        expr: max by (region) (avg_over_time(tollgate_region_lease_age_seconds[2m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Leases in {{ $labels.region }} are over 1 s old, and at 1.9 s a gate refuses"
          runbook: docs/runbook.md#a-stale-region

      - alert: TollgateRegionLags
        expr: max by (region) (tollgate_region_lag_seconds) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A gate in {{ $labels.region }} is over 1 s behind"
          runbook: docs/runbook.md#a-stale-region

      - alert: TollgateKeeperBehind
        expr: tollgate_keeper_current == 0 or tollgate_keeper_proof_age_seconds > 1.9
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not current"
          runbook: docs/runbook.md#a-lost-disk

      - alert: TollgateLogTimeHeld
        expr: max(tollgate_keeper_log_time_held and tollgate_keeper_proof_age_seconds < 1.9) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The keepers' clocks have leapt, and tenants with limits are refused until an operator acts"
          runbook: docs/runbook.md#log-time-is-held

      - alert: TollgateLogTimeAhead
        expr: max(tollgate_keeper_log_time_ahead_seconds and tollgate_keeper_proof_age_seconds < 1.9) > 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The log's time is ahead of the keepers' clocks, and tenants with limits may be refused"
          runbook: docs/runbook.md#log-time-is-ahead

      - alert: TollgateLogTimeLeapt
        expr: max(tollgate_keeper_log_time_unsettled_seconds and tollgate_keeper_proof_age_seconds < 1.9) > 600
        labels: {severity: page}
        annotations:
          summary: "The log's time has leapt. Unless an outage explains that, set the clocks right within 30 minutes"
          runbook: docs/runbook.md#log-time-has-leapt

      - alert: TollgateRefusedWithRoom
        expr: sum(rate(tollgate_gate_refused_with_room_total[10m])) / sum(rate(tollgate_gate_decisions_total[10m])) > 0.005
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of calls get 429 while their limit has room"
          runbook: docs/runbook.md#calls-are-refused-while-their-limit-has-room

      - alert: TollgateQuotaForfeited
        expr: max(tollgate_quota_forfeited_limits) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} limits have lost part of an open window to a crash or a restore"
          runbook: docs/runbook.md#forfeited-quota

      - alert: TollgateQuotaUnreachable
        expr: max(tollgate_quota_silent_regions and tollgate_keeper_proof_age_seconds < 1.9) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} silent regions have units of open windows that no other region can use"
          runbook: docs/runbook.md#quota-in-a-silent-region

      - alert: TollgateClockStrays
        expr: abs(tollgate_keeper_clock_stray_seconds) > 0.025
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The system clock of {{ $labels.instance }} is not believed"
          runbook: docs/runbook.md#a-wrong-clock

      - alert: TollgateDecisionLogDrops
        expr: rate(tollgate_gate_decision_log_dropped_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} drops decisions from its log"
          runbook: docs/runbook.md#the-decision-log-drops

      - alert: TollgateCertificateExpires
        expr: tollgate_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.certificate }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          runbook: docs/runbook.md#a-certificate-expires

      - alert: TollgateCertificateExpiresTomorrow
        expr: tollgate_certificate_expiry_timestamp_seconds - time() < 86400
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.certificate }} of {{ $labels.instance }} expires within a day, and new connections will then fail"
          runbook: docs/runbook.md#a-certificate-expires

      - alert: TollgateUsageNotReported
        expr: tollgate_gate_usage_unreported_seconds > 300
        labels: {severity: ticket}
        annotations:
          summary: "No keeper takes the usage that {{ $labels.instance }} has counted"
          runbook: docs/runbook.md#usage-is-not-reported
