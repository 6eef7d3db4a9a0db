about: Calls carry their own costs, to limits of every kind with patterns and methods, while nodes fail. Their units are billed.
duration: 60s
cluster: {gates: 2}
check_usage: true
traffic: [{rate: 500, sessions: 5}]
tenants:
  - {name: second, count: 2, calls: &costs {cost_up_to: 30}, limits: [{limit: 400, window: 1s, cost_from_call: true}], traffic: &busy [{rate: 100}]}
  - {name: bucket, count: 2, calls: *costs, plan: true, limits: [{limit: 300, window: 1s, burst: 1500, cost_from_call: true, cost: 3}], traffic: *busy}
  - {name: twenty, count: 2, calls: *costs, limits: [{limit: 6k, window: 20s, cost_from_call: true}], traffic: *busy}
  - {name: day, count: 2, calls: *costs, limits: [{limit: 9k, window: 24h, cost_from_call: true}], traffic: *busy}
  - {name: held, count: 2, calls: *costs, limits: [{limit: 400, window: 1s, cost_from_call: true, wait: 500ms}], shape: {home: 100%, moves_every: 5s}, traffic: *busy}
  - {name: dear, count: 2, calls: {cost_up_to: 2000M}, limits: [{limit: 1M, window: 10s, cost_from_call: true}], traffic: [{rate: 20}]}
  - {name: within, count: 2, calls: *costs, limits: [{limit: 100k, window: 1m, cost_from_call: true}], traffic: *busy}
  - name: routes
    count: 2
    calls: *costs
    limits:
      - {name: calls, limit: 1500, window: 20s}
      - {name: accounts, limit: 2k, window: 20s, path: /v1/accounts/**, cost_from_call: true}
      - {name: refunds, limit: 10, window: 20s, path: /v1/*/*/refunds}
      - {name: writes, limit: 600, window: 20s, path: /v1/*/*, methods: [POST, DELETE], cost: 3}
    traffic: *busy
changes:
  rate: 5
  events:
    - {at: 23s, tenant: day, limit: {limit: 20k, window: 24h, cost_from_call: true}}
    - {at: 31s, tenant: twenty, limit: {limit: 6k, window: 20s, cost: 5}}
    - {at: 38s, tenant: twenty, limit: {limit: 6k, window: 20s, cost_from_call: true}}
faults:
  - {at: 8s, do: stop, target: us-east/gate-0, for: 1s}
  - {at: 22s, do: cut, target: eu-west, for: 5s}
  - {at: 30s, do: kill, target: leader, for: 3s}
  - {at: 37s, do: pause, target: us-west/gate-1, for: 3s}
  - {at: 48s, do: kill, target: ap-south/gate-0, for: 1s}
