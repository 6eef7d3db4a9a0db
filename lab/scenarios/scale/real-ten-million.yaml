about: >
  The traffic of real from cold, at ten million calls a second, for 100 gates on machines of their own:
  40, 20, 20, 10 and 10 to a region.
duration: 45s
warm_up: 20s

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M, plans: [25, 100, 1k, 10k, 100k, 1M], price_list: true, tight_buckets: 2%, small_months: 10%}
traffic:
  - {rate: 10M, sessions: 5500}
shape:
  home: 90%
  clump: 4
  homes: {us-east: 15, us-west: 7, eu-west: 7, ap-south: 3, ap-east: 3}
changes: {rate: 50}

bars:
  - first_time@0s..10s >= 99%
  - warm.first_time >= 99.9%
  - warm.1s.over_share >= 95%
  - stale = 0
