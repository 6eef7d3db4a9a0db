about: >
  The benchmark plans, with the plans of a real price list: every tenant has a token bucket and a monthly limit.
duration: 5m
warm_up: 20s
cluster: {gates: 2}

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M, plans: [25, 100, 1k, 10k, 100k, 1M], price_list: true}
traffic:
  - {for: 50s, rate: 2M, sessions: 5500}
  - {for: 5s, sessions: 25k}
  - {for: 45s, sessions: 5500}
shape:
  home: 90%
  homes: {us-east: 15, us-west: 7, eu-west: 7, ap-south: 3, ap-east: 3}
changes: {rate: 50}

bars:
  - counts = 1
  - warm.p99.9 < warm.allowed_tail
  - stale = 0
