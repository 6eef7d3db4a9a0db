about: >
  The traffic of real from cold, with 3.8M calls a second in one region. Give that region 38 gates and each other two, on
  machines of their own. The simulation plays it with -gates 38 -others 2.
duration: 45s
warm_up: 20s

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M, plans: [25, 100, 1k, 10k, 100k, 1M], price_list: true, tight_buckets: 2%, small_months: 10%}
traffic:
  - {rate: 5.85M, sessions: 5500}
shape:
  home: 90%
  clump: 4
  homes: {us-east: 40, us-west: 4, eu-west: 4, ap-south: 4, ap-east: 4}
changes: {rate: 50}

bars:
  - first_time@0s..10s >= 99%
  - warm.first_time >= 99.9%
  - warm.1s.over_share >= 95%
  - stale = 0
