about: >
  Most calls reach fronts, which have gates charge them. Fronts are killed, stopped and paused, which must cost no units.
  Then the gates behind them fail in the same ways, and a region is cut off.
duration: 70s
check_usage: true
cluster: {gates: 2, fronts: 3, large: 2}
traffic: [{rate: 3k, sessions: 10}]
tenants:
  - {name: second, count: 4, limits: [{limit: 100, window: 1s, wait: 800ms}], bursts: &bursts [{at: 1s, every: 5s, within: 4s, least: 50, calls: 100, over: 100ms}]}
  - {name: bucket, count: 4, plan: true, limits: [{limit: 30, window: 1s, burst: 120}], bursts: *bursts}
  - {name: over, count: 3, limits: [{limit: 40, window: 1s}, {name: hour, limit: 2000, window: 1h}], traffic: [{rate: 70}]}
  - {name: leaked, count: 2, limits: [{limit: 400, window: 10s}], traffic: [{rate: 70}]}
changes:
  rate: 20
  events:
    - {at: 8s, tenant: second, limit: {limit: 60, window: 1s, wait: 400ms}}
    - {at: 15.2s, tenant: leaked, revoke: true}
    - {at: 22s, tenant: bucket, plan: [{limit: 20, window: 1s, burst: 80}]}
faults:
  - {at: 4s, do: kill, target: us-east/front-0, for: 1s}
  - {at: 6s, do: kill, target: us-west/front-1, for: 8s}
  - {at: 10s, do: stop, target: us-east/front-1, for: 3s}
  - {at: 15s, do: pause, target: us-east/front-2, for: 3s}
  - {at: 24s, do: stop, target: us-east/gate-1, for: 3s}
  - {at: 34s, do: pause, target: us-west/gate-0, for: 2500ms}
  - {at: 42s, do: kill, target: us-east/gate-0, for: 4s}
  - {at: 52s, do: cut, target: us-west, for: 4s}
  - {at: 60s, do: kill, target: us-east/keeper-0, for: 2s}
