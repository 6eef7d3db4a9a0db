about: One region counts so many subjects that its gates pay for them, while some go past their limits, limits are edited and its nodes fail.
duration: 100s
cluster: {gates: 3, large: 1}
clients: {protocol: stream, stay: true}
traffic: [{rate: 100}]
tenants:
  # Each of these calls has six subjects, which keeps the bank over 30,000 a second.
  - name: crowded
    keys: 500
    limits:
      - {name: a, limit: 1M, window: 1m, per: key}
      - {name: b, limit: 1M, window: 1h, per: key}
      - {name: c, limit: 10k, window: 1s, burst: 50k, per: key}
      - {name: d, limit: 1M, window: 10s, per: key}
      - {name: e, limit: 10M, window: 24h, per: key}
      - {name: f, limit: 1M, window: 30s, per: key}
    traffic: [{rate: 8k, regions: &one {us-east: 1}}]
  - {name: over/seconds, keys: 4, limits: [{limit: 200, window: 4s, per: key}], traffic: &busy [{rate: 400, regions: *one}]}
  - {name: over/window, keys: 6, limits: [{limit: 600, window: 15s, per: key}], traffic: *busy}
  - {name: over/day, count: 4, keys: 10, sizes_up_to: 4, limits: [{limit: 200, window: 24h, per: key}], traffic: *busy}
  - {name: over/bucket, keys: 4, limits: [{limit: 60, window: 1s, burst: 400, per: key}], traffic: *busy}
  - {name: over/costs, keys: 4, calls: {cost_up_to: 20}, limits: [{limit: 5k, window: 10s, per: key, cost_from_call: true}], traffic: *busy}
  - {name: over/users, calls: {users: 40, regulars: 70%}, limits: [{limit: 150, window: 10s, per: "attr:user"}], traffic: *busy}
changes:
  events:
    - {at: 16s, tenant: over/window, limit: {limit: 200, window: 15s, per: key}}
    - {at: 27s, tenant: over/bucket, limit: {limit: 30, window: 1s, burst: 100, per: key}}
    - {at: 38s, tenant: over/window, limit: {limit: 700, window: 15s, per: key}}
    - {at: 50s, tenant: over/bucket, limit: {limit: 90, window: 1s, burst: 600, per: key}}
    - {at: 61s, tenant: over/seconds, limit: {limit: 80, window: 4s, per: key}}
faults:
  - {at: 10s, do: kill, target: us-east/other-gate, for: 1s}
  - {at: 19s, do: pause, target: us-east/other-gate, for: 3s}
  - {at: 28s, do: kill, target: us-east/bank, for: 1s}
  - {at: 39s, do: pause, target: us-east/bank, for: 3s}
  - {at: 51s, do: stop, target: us-east/bank, for: 1s}
  - {at: 60s, do: pause, target: us-east/backup, for: 500ms, times: 3}
  - {at: 70s, do: cut, target: us-east, for: 3s}
  - {at: 80s, do: stop, target: us-east, for: 1s}
  - {at: 91s, do: kill, target: us-east/backup, for: 1s}
