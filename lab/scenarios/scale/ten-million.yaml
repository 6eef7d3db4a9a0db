about: >
  The traffic of plans at ten million calls a second, for 100 gates on separate machines: 40, 20, 20, 10 and 10
  to a region. The cluster first has to learn the homes, so the last two minutes are those that count.
duration: 3m
warm_up: 1m

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M, plans: [25, 100, 1k, 10k, 100k, 1M]}
traffic:
  - {for: 110s, rate: 10M, sessions: 5500}
  - {for: 5s, sessions: 25k}
  - {sessions: 5500}
shape:
  home: 90%
  homes: {us-east: 15, us-west: 7, eu-west: 7, ap-south: 3, ap-east: 3}
changes: {rate: 50}

bars:
  - counts = 1
  - p99.9 < allowed_tail
  - stale = 0
