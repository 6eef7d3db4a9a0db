about: The benchmark plans, with each tenant's calls in clumps of four on average, 20 ms apart.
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
  clump: 4
  homes: {us-east: 15, us-west: 7, eu-west: 7, ap-south: 3, ap-east: 3}
changes: {rate: 50}

bars:
  - of_central >= 97.5%
  - first_time >= 97.5%
  - warm.first_time >= 97.5%
  - quota_wan_bytes_per_second <= 2M
  - stale = 0
  - warm.p99.9 < warm.allowed_tail
  - p99.9 < 5ms
