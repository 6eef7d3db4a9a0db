about: >
  The benchmark real, on its ten gates. The busiest region's bank, its backup and its keeper are each killed, and then each paused.
  No fault may have over 20,000 good calls refused for want of quota. The bars are for full size, so scale them as you scale the run.
duration: 120s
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
  - {rate: 2M, sessions: 5500}
shape:
  home: 90%
  clump: 4
  homes: {us-east: 15, us-west: 7, eu-west: 7, ap-south: 3, ap-east: 3}
changes: {rate: 50}

faults:
  - {at: 30s, do: kill, target: us-east/bank, for: 3s}
  - {at: 45s, do: kill, target: us-east/backup, for: 3s}
  - {at: 60s, do: kill, target: us-east/keeper-0, for: 3s}
  - {at: 75s, do: pause, target: us-east/bank, for: 3s}
  - {at: 90s, do: pause, target: us-east/backup, for: 3s}
  - {at: 105s, do: pause, target: us-east/keeper-0, for: 3s}

bars:
  - refused@25s..30s <= 20k       # before any fault, for comparison
  - refused@30s..35s <= 20k
  - refused@45s..50s <= 20k
  - refused@60s..65s <= 20k
  - refused@75s..80s <= 20k
  - refused@90s..95s <= 20k
  - refused@105s..110s <= 20k
  - first_time@110s.. >= 99.9%    # and nobody is left shut out
