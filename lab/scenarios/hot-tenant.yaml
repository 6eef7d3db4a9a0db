about: One tenant sends 400,000 calls a second on a limit of 500,000 a minute. The others must not notice.
duration: 3m
align: 1m

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M}
traffic: [{rate: 1.6M, sessions: 5500}]
tenants:
  - name: hot
    keys: 1000
    limits: [{limit: 500k, window: 1m}]
    traffic: [{rate: 400k}]
changes: {rate: 50}

bars:
  - hot.worst_window >= 98%
  - crowd.p99.9 < 5ms
  - worst_calm_second_p99 < 5ms
  - crowd.first_time >= 99.8%
  - stale = 0
