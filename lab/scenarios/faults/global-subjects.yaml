about: Limits that each key or user has over all regions are edited, while banks, keepers and regions are killed, paused and cut off.
duration: 80s
cluster: {gates: 2}
clients: {stay: true}
traffic: [{rate: 500, sessions: 5}]
tenants:
  # Subjects that send more than they may.
  - {name: over/hour, count: 4, keys: 40, limits: [{limit: 10, window: 1h, per: key, global: true}], traffic: &calm [{rate: 60}]}
  - {name: over/few, count: 2, calls: {users: 3k}, limits: [{limit: 2, month: true, per: "attr:user", global: true}], traffic: &busy [{rate: 150}]}
  - {name: over/month, count: 2, keys: 8, plan: true, limits: [{limit: 400, month: true, per: key, global: true}], traffic: *busy}
  - {name: over/seconds, count: 2, keys: 4, limits: [{limit: 40, window: 5s, per: key, global: true}], traffic: *busy}
  - {name: over/minute, count: 2, keys: 4, limits: [{limit: 300, window: 1m, per: key, global: true, wait: 500ms}], traffic: *calm}
  - {name: over/bucket, count: 2, keys: 3, limits: [{limit: 20, window: 1s, burst: 50, per: key, global: true}], traffic: *busy}
  - {name: over/slow-bucket, count: 2, keys: 4, plan: true, limits: [{limit: 30, window: 1m, burst: 20, per: key, global: true}], traffic: *busy}
  - {name: over/costs, count: 2, keys: 3, calls: {cost_up_to: 20}, limits: [{limit: 3k, window: 20s, per: key, global: true, cost_from_call: true, cost: 2}], traffic: *busy}
  # Subjects that keep within their limits.
  - {name: within/keys, count: 4, keys: 20, limits: [{limit: 400, window: 1m, per: key, global: true}], traffic: *calm}
  - {name: within/users, count: 4, calls: {users: 50}, limits: [{limit: 10, window: 1s, burst: 60, per: "attr:user", global: true}], traffic: *calm}
changes:
  rate: 5
  events:
    - {at: 12s, tenant: over/seconds, limit: {limit: 15, window: 5s, per: key, global: true}}
    - {at: 16s, tenant: over/month, plan: [{limit: 900, month: true, per: key, global: true}]}
    - {at: 22s, tenant: over/bucket, limit: {limit: 5, window: 1s, burst: 12, per: key, global: true}}
    - {at: 33s, tenant: over/seconds, limit: {limit: 60, window: 5s, per: key, global: true}}
    - {at: 42s, tenant: over/month, plan: [{limit: 850, month: true, per: key, global: true}]}
    - {at: 52s, tenant: over/hour, limit: {limit: 25, window: 1h, per: key, global: true}}
faults:
  - {at: 5s, do: kill, target: us-east/bank, for: 2s}
  - {at: 15s, do: pause, target: us-west/bank, for: 4s}
  - {at: 21s, do: kill, target: ap-south/keeper-0, for: 3s}
  - {at: 26s, do: cut, target: eu-west, for: 6s}
  - {at: 36s, do: kill, target: leader, for: 4s}
  - {at: 43s, do: stop, target: us-east/bank, for: 2s}
  - {at: 51s, do: pause, target: us-west, for: 3s}
  - {at: 58s, do: kill, target: eu-west, for: 2s}
  - {at: 66s, do: stop, target: us-west, for: 1s}
