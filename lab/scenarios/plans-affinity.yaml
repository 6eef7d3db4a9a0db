about: >
  The benchmark plans, with each call sent to the gate that its tenant is routed to. Gates take about
  20 s to learn the routes, so the bars on quota are measured after that. Try it with --gates 4 and 20.
duration: 5m
warm_up: 35s
cluster: {gates: 2}
clients: {affinity: true}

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
  - waited < 0.1%
  - busiest_holder <= 2
  - edge_p99_excess < 0.5ms
  - warm.p99.9 < warm.allowed_tail
  - p99.9 < 5ms
  - stale = 0
