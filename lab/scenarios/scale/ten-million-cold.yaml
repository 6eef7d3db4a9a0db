about: >
  The traffic of plans at ten million calls a second, all at once, for 100 gates on separate machines: 40, 20, 20, 10 and 10 to
  a region. Each call goes to any gate of its region. For fewer gates, keep 100,000 calls a second for each.
duration: 90s
warm_up: 20s

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M, plans: [25, 100, 1k, 10k, 100k, 1M]}
traffic:
  - {rate: 10M, sessions: 5500}
shape:
  home: 90%
  homes: {us-east: 15, us-west: 7, eu-west: 7, ap-south: 3, ap-east: 3}
changes: {rate: 50}

bars:
  - counts = 1
  - stale = 0
  - of_central@0s..10s >= 99%
  - warm.p99.9 < warm.allowed_tail
