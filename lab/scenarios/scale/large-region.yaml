about: >
  The traffic of plans from cold, on twenty gates in the busiest region.
  One of those gates then stops cleanly and starts again, and another is killed and started.
duration: 1m
cluster: {gates: 20, large: 1}

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M, plans: [25, 100, 1k, 10k, 100k, 1M]}
traffic:
  - {rate: 2M, sessions: 5500}
shape:
  home: 90%
  homes: {us-east: 15, us-west: 7, eu-west: 7, ap-south: 3, ap-east: 3}
changes: {rate: 50}
faults:
  - {at: 20s, do: stop, target: us-east/gate-3, for: 10s}
  - {at: 40s, do: kill, target: us-east/gate-7, for: 10s}

bars:
  - of_central@0s..10s >= 99%       # from cold
  - first_time@10s..20s >= 99.8%
  - first_time@20s..30s >= 99.8%    # the clean stop
  - first_time@30s..40s >= 99.8%    # a gate joins
  - first_time@40s..50s >= 99%      # the kill
  - first_time@50s..60s >= 99.8%
  - stale_up = 0
