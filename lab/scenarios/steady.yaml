about: The full-size mix, on one gate a region, with nothing going wrong.
duration: 5m

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M}
traffic:
  - {for: 50s, rate: 2M, sessions: 5500}
  - {for: 5s, sessions: 25k}
  - {for: 45s, sessions: 5500}
changes: {rate: 50}

bars:
  - p99.9 < 5ms
  - first_time >= 99.8%
  - over_share >= 95%
  - stale = 0
  - change_p99 < 400ms
  - session_p99 < 400ms
  - gate_memory <= 3GiB
  - keeper_memory <= 2GiB
