about: 10,000 keys are revoked at once while they send 200,000 calls a second.
duration: 1m

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M}
traffic: [{rate: 1.8M, sessions: 5500}]
tenants:
  - {name: stolen, keys: 10k, traffic: [{rate: 200k}]}
changes:
  rate: 50
  events: [{at: 30s, tenant: stolen, revoke: true}]

bars:
  - allows_after_100ms = 0
  - crowd.p99.9 < 5ms
  - worst_calm_second_p99 < 5ms
  - crowd.first_time >= 99.8%
  - stale = 0
