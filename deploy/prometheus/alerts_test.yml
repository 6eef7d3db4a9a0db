# promtool test rules alerts_test.yml. Each test names every alert that fires after 15 minutes.
rule_files: [alerts.yml]

tests:
  - name: A region with one good gate is no emergency; one with none is
    interval: 1m
    input_series:
      - {series: 'up{job="tollgate-gate", instance="g1", region="a"}', values: 1x15}
      - {series: 'tollgate_gate_ready{job="tollgate-gate", instance="g1", region="a"}', values: 1x15}
      - {series: 'up{job="tollgate-gate", instance="g2", region="a"}', values: 1x15}
      - {series: 'tollgate_gate_ready{job="tollgate-gate", instance="g2", region="a"}', values: 0x15}
      - {series: 'up{job="tollgate-gate", instance="g3", region="b"}', values: 1x15}
      - {series: 'tollgate_gate_ready{job="tollgate-gate", instance="g3", region="b"}', values: 0x15}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TollgateGateStale", job="tollgate-gate", instance="g2", region="a"}', value: 1}
          - {labels: '{alertname="TollgateRegionRefuses", region="b"}', value: 1}

  - name: A dead region has no gate to say so
    interval: 1m
    input_series:
      - {series: 'up{job="tollgate-gate", instance="g1", region="a"}', values: 0x15}
      - {series: 'up{job="tollgate-keeper", instance="k1", region="b"}', values: 1x15}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TollgateNodeDown", job="tollgate-gate", instance="g1", region="a"}', value: 1}
          - {labels: '{alertname="TollgateRegionRefuses", region="a"}', value: 1}

  - name: A blip passes
    interval: 1m
    input_series:
      - {series: 'up{job="tollgate-gate", instance="g1", region="a"}', values: 1x15}
      - {series: 'tollgate_gate_ready{job="tollgate-gate", instance="g1", region="a"}', values: 1x13 1 0}
      - {series: 'tollgate_keeper_has_leader{job="tollgate-keeper", instance="k1", region="a"}', values: 1x13 1 0}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []

  - name: Only retries count as refusals
    interval: 30s
    input_series:
      - {series: 'tollgate_gate_decisions_total{job="tollgate-gate", instance="g1", region="a", decision="allow"}', values: 0+950x30}
      - {series: 'tollgate_gate_decisions_total{job="tollgate-gate", instance="g1", region="a", decision="retry"}', values: 0+50x30}
      - {series: 'tollgate_gate_decisions_total{job="tollgate-gate", instance="g2", region="b", decision="deny"}', values: 0+999x30}
      - {series: 'tollgate_gate_decisions_total{job="tollgate-gate", instance="g2", region="b", decision="retry"}', values: 0+1x30}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TollgateCallsRefused", region="a"}', value: 1}

  - name: One lost voter of five leaves one to spare
    interval: 1m
    input_series:
      - {series: 'tollgate_keeper_voters{job="tollgate-keeper", instance="k1", region="a"}', values: 5x15}
      - {series: 'tollgate_keeper_voters_current{job="tollgate-keeper", instance="k1", region="a"}', values: 4x15}
      - {series: 'tollgate_keeper_has_leader{job="tollgate-keeper", instance="k1", region="a"}', values: 1x15}
      - {series: 'tollgate_keeper_voters{job="tollgate-keeper", instance="k2", region="a"}', values: 5x15}
      - {series: 'tollgate_keeper_voters_current{job="tollgate-keeper", instance="k2", region="a"}', values: 1x15}
      - {series: 'tollgate_keeper_has_leader{job="tollgate-keeper", instance="k2", region="a"}', values: 0x15}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []

  - name: Two do not
    interval: 1m
    input_series:
      - {series: 'tollgate_keeper_voters{job="tollgate-keeper", instance="k1", region="a"}', values: 5x15}
      - {series: 'tollgate_keeper_voters_current{job="tollgate-keeper", instance="k1", region="a"}', values: 3x15}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TollgateNoVoterToSpare"}', value: 1}

  - name: A cluster of one never had any
    interval: 1m
    input_series:
      - {series: 'tollgate_keeper_voters{job="tollgate-keeper", instance="k1", region="a"}', values: 1x15}
      - {series: 'tollgate_keeper_voters_current{job="tollgate-keeper", instance="k1", region="a"}', values: 1x15}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []

  - name: Keepers wait after a power cut
    interval: 1m
    input_series:
      - {series: 'tollgate_keeper_has_leader{job="tollgate-keeper", instance="k1", region="a"}', values: 0x15}
      - {series: 'tollgate_keeper_current{job="tollgate-keeper", instance="k1", region="a"}', values: 0x15}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TollgateKeeperBehind", job="tollgate-keeper", instance="k1", region="a"}', value: 1}
          - {labels: '{alertname="TollgateNoLeader"}', value: 1}

  - name: A keeper that is cut off cannot prove itself
    interval: 1m
    input_series:
      - {series: 'tollgate_keeper_current{job="tollgate-keeper", instance="k1", region="a"}', values: 1x15}
      - {series: 'tollgate_keeper_proof_age_seconds{job="tollgate-keeper", instance="k1", region="a"}', values: 2+60x15}
      - {series: 'tollgate_keeper_proof_age_seconds{job="tollgate-keeper", instance="k2", region="a"}', values: 0.4x15}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TollgateKeeperBehind", job="tollgate-keeper", instance="k1", region="a"}', value: 1}

  - name: A slow region is known before it refuses
    interval: 1m
    input_series:
      - {series: 'tollgate_region_lease_age_seconds{job="tollgate-keeper", instance="k1", region="a"}', values: 0.5x15}
      - {series: 'tollgate_region_lease_age_seconds{job="tollgate-keeper", instance="k1", region="b"}', values: 1.3x15}
      - {series: 'tollgate_region_lag_seconds{job="tollgate-keeper", instance="k1", region="a"}', values: 0.2x15}
      - {series: 'tollgate_region_lag_seconds{job="tollgate-keeper", instance="k1", region="b"}', values: 1.2x15}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TollgateLeaseAging", region="b"}', value: 1}
          - {labels: '{alertname="TollgateRegionLags", region="b"}', value: 1}

  - name: A leap is held, and a keeper that is cut off does not keep the alert going
    interval: 1m
    input_series:
      - {series: 'tollgate_keeper_log_time_held{job="tollgate-keeper", instance="k1", region="a"}', values: 0x2 1x3 0x3}
      - {series: 'tollgate_keeper_proof_age_seconds{job="tollgate-keeper", instance="k1", region="a"}', values: 0.2x10}
      - {series: 'tollgate_keeper_log_time_held{job="tollgate-keeper", instance="k2", region="a"}', values: 1x10}
      - {series: 'tollgate_keeper_proof_age_seconds{job="tollgate-keeper", instance="k2", region="a"}', values: 2+60x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TollgateLogTimeHeld"}', value: 1}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 9m
        exp_samples: []

  - name: The log is ahead of the clocks until it is put back
    interval: 1m
    input_series:
      - {series: 'tollgate_keeper_log_time_ahead_seconds{job="tollgate-keeper", instance="k1", region="a"}', values: 0x2 2592000x3 0x3}
      - {series: 'tollgate_keeper_proof_age_seconds{job="tollgate-keeper", instance="k1", region="a"}', values: 0.2x10}
      - {series: 'tollgate_keeper_log_time_ahead_seconds{job="tollgate-keeper", instance="k2", region="a"}', values: 2592000x10}
      - {series: 'tollgate_keeper_proof_age_seconds{job="tollgate-keeper", instance="k2", region="a"}', values: 2+60x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TollgateLogTimeAhead"}', value: 1}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 9m
        exp_samples: []

  - name: A leap that was followed is announced until it settles
    interval: 1m
    input_series:
      - {series: 'tollgate_keeper_log_time_unsettled_seconds{job="tollgate-keeper", instance="k1", region="a"}', values: 0x2 604800x3 0x3}
      - {series: 'tollgate_keeper_proof_age_seconds{job="tollgate-keeper", instance="k1", region="a"}', values: 0.2x10}
      - {series: 'tollgate_keeper_log_time_unsettled_seconds{job="tollgate-keeper", instance="k2", region="a"}', values: 604800x10}
      - {series: 'tollgate_keeper_proof_age_seconds{job="tollgate-keeper", instance="k2", region="a"}', values: 2+60x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TollgateLogTimeLeapt"}', value: 1}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 9m
        exp_samples: []

  - name: A clock is wrong either way
    interval: 1m
    input_series:
      - {series: 'tollgate_keeper_clock_stray_seconds{job="tollgate-keeper", instance="k1", region="a"}', values: -3x15}
      - {series: 'tollgate_keeper_clock_stray_seconds{job="tollgate-keeper", instance="k2", region="a"}', values: 0.001x15}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TollgateClockStrays", job="tollgate-keeper", instance="k1", region="a"}', value: 1}

  - name: Old drops are forgotten
    interval: 1m
    input_series:
      - {series: 'tollgate_gate_decision_log_dropped_total{job="tollgate-gate", instance="g1", region="a"}', values: 0+9x15}
      - {series: 'tollgate_gate_decision_log_dropped_total{job="tollgate-gate", instance="g2", region="a"}', values: 9x15}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TollgateDecisionLogDrops", job="tollgate-gate", instance="g1", region="a"}', value: 1}

  - name: Certificates have an hour, ten days and a month left
    interval: 1m
    input_series:
      - {series: 'tollgate_certificate_expiry_timestamp_seconds{instance="g1", certificate="public_tls.cert"}', values: 3600x5}
      - {series: 'tollgate_certificate_expiry_timestamp_seconds{instance="g1", certificate="tls.cert"}', values: 864000x5}
      - {series: 'tollgate_certificate_expiry_timestamp_seconds{instance="g1", certificate="tls.ca"}', values: 2592000x5}
    promql_expr_test:
      - expr: sum by (alertname, certificate) (ALERTS{alertstate="firing", certificate!=""})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TollgateCertificateExpires", certificate="public_tls.cert"}', value: 1}
          - {labels: '{alertname="TollgateCertificateExpiresTomorrow", certificate="public_tls.cert"}', value: 1}
          - {labels: '{alertname="TollgateCertificateExpires", certificate="tls.cert"}', value: 1}

  - name: A region has lost power
    interval: 1m
    input_series:
      - {series: 'tollgate_quota_forfeited_limits{instance="k1"}', values: 0 0 12 12}
    promql_expr_test:
      - expr: sum by (alertname) (ALERTS{alertstate="firing", alertname="TollgateQuotaForfeited"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TollgateQuotaForfeited"}', value: 1}

  - name: A region is silent for two minutes and later for good, and a keeper that is cut off has old news
    interval: 1m
    input_series:
      - {series: 'tollgate_quota_silent_regions{instance="k1"}', values: 1 1 0x8 1x10}
      - {series: 'tollgate_keeper_proof_age_seconds{instance="k1"}', values: 0.1x21}
      - {series: 'tollgate_quota_silent_regions{instance="k2"}', values: 1x21}
      - {series: 'tollgate_keeper_proof_age_seconds{instance="k2"}', values: 60x21}
    promql_expr_test:
      - expr: sum by (alertname) (ALERTS{alertstate="firing", alertname="TollgateQuotaUnreachable"})
        eval_time: 10m
        exp_samples: []
      - expr: sum by (alertname) (ALERTS{alertstate="firing", alertname="TollgateQuotaUnreachable"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="TollgateQuotaUnreachable"}', value: 1}

  - name: One gate has had usage in hand for ten minutes, and another for a moment
    interval: 1m
    input_series:
      - {series: 'tollgate_gate_usage_unreported_seconds{instance="g1"}', values: 0+60x10}
      - {series: 'tollgate_gate_usage_unreported_seconds{instance="g2"}', values: 0x9 30}
    promql_expr_test:
      - expr: sum by (alertname, instance) (ALERTS{alertstate="firing", instance!=""})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TollgateUsageNotReported", instance="g1"}', value: 1}

  - name: Bursts are refused with room, at first one call in a thousand and later one in fifty
    interval: 1m
    input_series:
      - {series: 'tollgate_gate_decisions_total{instance="g1",decision="allow"}', values: 0+60000x70}
      - {series: 'tollgate_gate_refused_with_room_total{instance="g1"}', values: 0+60x39 2400+1200x30}
    promql_expr_test:
      - expr: sum by (alertname) (ALERTS{alertstate="firing", alertname="TollgateRefusedWithRoom"})
        eval_time: 39m
        exp_samples: []
      - expr: sum by (alertname) (ALERTS{alertstate="firing", alertname="TollgateRefusedWithRoom"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="TollgateRefusedWithRoom"}', value: 1}
