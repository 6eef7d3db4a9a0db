about: >
  Tenants with learnt and declared homes send more than their limits in bursts, on windows that are dealt whole and on buckets
  that spend early. Meanwhile limits are edited, clocks are nearly as wrong as they may be, and gates, keepers and regions fail.
duration: 90s
cluster: {gates: 2}
traffic: [{rate: 300, sessions: 10}]
tenants:
  - {name: shallow, count: 5, declares_home: true, limits: [{limit: 50, window: 1s, burst: 100, wait: 300ms}], bursts: &bursts [{at: 1s, every: 6s, within: 2s, least: 150, calls: 300, over: 1200ms}]}
  - {name: bucket, count: 5, plan: true, limits: [{limit: 35, window: 1s, burst: 105}], shape: {home: 90%, moves_every: 20s}, bursts: *bursts}
  - {name: second, count: 5, limits: [{limit: 100, window: 1s}], shape: {home: 90%, moves_every: 20s}, bursts: *bursts}
  - {name: declared, count: 5, declares_home: true, limits: [{limit: 1500, window: 1m}], shape: {home: 60%}, bursts: *bursts}
  - {name: learnt, count: 3, limits: [{limit: 1200, window: 20s, wait: 500ms}], shape: {home: 100%, moves_every: 25s}, bursts: [{at: 1s, every: 12s, within: 4s, least: 700, calls: 1000, over: 500ms}]}
changes:
  rate: 10
  events:
    - {at: 20s, tenant: declared, limit: {limit: 1100, window: 1m}}
    - {at: 35s, tenant: bucket, plan: [{limit: 20, window: 1s, burst: 40}]}
    - {at: 45s, tenant: bucket, plan: [{limit: 50, window: 1s, burst: 105}]}
    - {at: 52s, tenant: declared, limit: {limit: 1800, window: 1m}}
faults:
  - {at: 2s, do: skew, target: eu-west, by: 20ms, for: 80s}
  - {at: 2s, do: skew, target: us-west, by: -20ms, for: 80s}
  - {at: 9s, do: kill, target: us-west/gate-0, for: 200ms}
  - {at: 17s, do: cut, target: eu-west, for: 6s}
  - {at: 28s, do: stop, target: us-east/gate-1, for: 2s}
  - {at: 34s, do: kill, target: leader, for: 4s}
  - {at: 48s, do: pause, target: eu-west/gate-0, for: 2500ms}
  - {at: 56s, do: stop, target: ap-south, for: 6s}
