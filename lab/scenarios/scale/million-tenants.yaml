about: >
  The traffic of plans-buckets, from 120,000 tenants among a million, with 100M keys. Its decisions a CPU-second
  should be within a fifth of that benchmark's, since idle tenants should cost only memory. It needs about 80 GiB.
duration: 1m
warm_up: 20s
cluster: {gates: 2}

data: {keys: 100M, tenants: 1M, active: 120k, rules: 1200k, sessions: 5M, plans: [25, 100, 1k, 10k, 100k, 1M], price_list: true}
traffic:
  - {rate: 2M, sessions: 5500}
shape:
  home: 90%
  homes: {us-east: 15, us-west: 7, eu-west: 7, ap-south: 3, ap-east: 3}
changes: {rate: 50}

bars:
  - counts = 1
  - stale = 0
