about: >
  The benchmark. It has the data, the changes and the rate of steady, but every tenant is on a
  plan by the second and sends 90% of its calls to a home region, each to a random gate there.
duration: 5m
warm_up: 20s
cluster: {gates: 2}

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M, plans: [25, 100, 1k, 10k, 100k, 1M]}
traffic:
  - {for: 50s, rate: 2M, sessions: 5500}
  - {for: 5s, sessions: 25k}
  - {for: 45s, sessions: 5500}
shape:                          # with the calls away from home, the regions get 40/20/20/10/10
  home: 90%
  homes: {us-east: 15, us-west: 7, eu-west: 7, ap-south: 3, ap-east: 3}
changes: {rate: 50}

bars:
  - of_central >= 99.85%
  - first_time >= 99.85%
  - warm.first_time >= 99.85%
  - counts = 1
  - region_records_per_second <= 250k    # a tenth of the first design's
  - log_records_per_second <= 1000       # likewise
  - quota_wan_bytes_per_second <= 2M
  - edge_p99_excess < 0.5ms
  - warm.p99.9 < warm.allowed_tail
  - p99.9 < 5ms
  - stale = 0
bars_with_gates:
  1: [waited = 0]
  2: [waited < 0.7%]
  4: [waited < 2.5%]
