about: >
  Tenants whose limits have a wait send bursts, or more than their limits, so that many calls are held.
  Meanwhile keys are revoked, limits are edited, and gates, keepers and regions fail.
duration: 80s
cluster: {gates: 2}
traffic: [{rate: 500, sessions: 10}]
tenants:
  - {name: second, count: 6, limits: [{limit: 100, window: 1s, wait: 800ms}], bursts: &bursts [{at: 1s, every: 5s, within: 4s, least: 50, calls: 100, over: 100ms}]}
  - {name: bucket, count: 6, plan: true, limits: [{limit: 30, window: 1s, burst: 120, wait: 800ms}], bursts: *bursts}
  - {name: minute, count: 6, limits: [{limit: 600, window: 1m, wait: 1s}], shape: {home: 100%, moves_every: 5s}, bursts: *bursts}
  - {name: day, count: 6, limits: [{limit: 900, window: 24h, wait: 1s}], shape: {home: 100%, moves_every: 5s}, bursts: *bursts}
  - {name: over, count: 3, limits: [{limit: 40, window: 1s, wait: 1s}, {name: hour, limit: 2500, window: 1h, wait: 300ms}], traffic: [{rate: 70}]}
  - {name: leaked, count: 2, limits: [{limit: 40, window: 1s, wait: 1s}], traffic: [{rate: 70}]}
changes:
  rate: 10
  events:
    - {at: 12s, tenant: second, limit: {limit: 60, window: 1s, wait: 400ms}}
    - {at: 14.5s, tenant: leaked, revoke: true}
    - {at: 35s, tenant: bucket, plan: [{limit: 20, window: 1s, burst: 80}]}
    - {at: 45s, tenant: bucket, plan: [{limit: 30, window: 1s, burst: 120, wait: 1s}]}
faults:
  - {at: 4.9s, do: kill, target: us-west/gate-0, for: 200ms}
  - {at: 9.5s, do: kill, target: us-east/keeper-0, for: 2s}
  - {at: 14s, do: cut, target: eu-west, for: 6s}
  - {at: 24s, do: stop, target: us-east/gate-1, for: 2s}
  - {at: 30.2s, do: kill, target: leader, for: 4s}
  - {at: 39s, do: pause, target: us-east, for: 5s}
  - {at: 48s, do: pause, target: eu-west/gate-0, for: 2500ms}
  - {at: 56s, do: cut, target: leader, for: 3s}
  - {at: 68s, do: kill, target: all, for: 200ms}
