about: The benchmark real, with all the calls of a clump sent to one gate, as by a caller that keeps its connection.
duration: 5m
warm_up: 20s
cluster: {gates: 2}

data:
  keys: 40M
  tenants: 120k
  rules: 300k
  sessions: 5M
  plans: [25, 100, 1k, 10k, 100k, 1M]
  price_list: true
  tight_buckets: 2%
  small_months: 10%
traffic:
  - {for: 50s, rate: 2M, sessions: 5500}
  - {for: 5s, sessions: 25k}
  - {for: 45s, sessions: 5500}
shape:                          # with the calls away from home, the regions get 40/20/20/10/10
  home: 90%
  clump: 4
  one_gate: true
  homes: {us-east: 15, us-west: 7, eu-west: 7, ap-south: 3, ap-east: 3}
changes: {rate: 50}

bars:
  - first_time@0s..10s >= 99%
  - warm.first_time >= 99.9%
  - warm.1s.over_share >= 95%   # of buckets
  - month.over_share >= 95%
  - warm.p99.9 < 5ms
  - stale = 0
