about: >
  A region dies that carries 30% of the traffic and made a million live sessions.
  Its traffic moves, its sessions are honored elsewhere, and later it returns.
duration: 3m
align: 1m

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 1M, sessions_in: {eu-west: 1}}
traffic:
  - {rate: 2M, sessions: 5500, regions: &spread {us-east: 30, us-west: 20, eu-west: 30, ap-south: 10, ap-east: 10}}
tenants:
  - name: shop
    limits: [{limit: 600k, window: 1m}]
    traffic: [{rate: 10k, regions: *spread}]
changes: {rate: 50}
faults:
  - {at: 30s, do: kill, target: eu-west, for: 100s}

bars:
  - shop.worst_window >= 85%
  - shop.later_windows >= 98%
  - stale_elsewhere = 0
  - pause <= 2s
  - recovery <= 20s
  - us-east.p99.9 < 5ms
  - us-west.p99.9 < 5ms
  - ap-south.p99.9 < 5ms
  - ap-east.p99.9 < 5ms
  - us-east.worst_calm_second_p99 < 5ms
  - us-west.worst_calm_second_p99 < 5ms
  - ap-south.worst_calm_second_p99 < 5ms
  - ap-east.worst_calm_second_p99 < 5ms
