about: Limits for each key, address and user are edited during a rolling restart, which must cost no subject a call.
duration: 70s
cluster: {gates: 2}
traffic: [{rate: 500, sessions: 5}]
tenants:
  # Subjects that send more than they may.
  - {name: over/keys, count: 2, keys: 4, limits: [{limit: 40, window: 10s, per: key}], traffic: &busy [{rate: 150}]}
  - {name: over/second, count: 2, keys: 2, limits: [{limit: 10, window: 1s, per: key}], traffic: *busy}
  - {name: over/addresses, count: 2, plan: true, calls: {addresses: 5k, regulars: 70%}, limits: [{limit: 60, window: 1m, per: ip}], traffic: *busy}
  - {name: over/users, count: 2, calls: {users: 200, regulars: 80%}, limits: [{limit: 2, window: 1s, burst: 10, per: "attr:user"}], traffic: *busy}
  - {name: over/slow-bucket, count: 2, keys: 4, plan: true, limits: [{limit: 30, window: 1m, burst: 20, per: key}], traffic: *busy}
  - {name: over/costs, count: 2, keys: 3, calls: {cost_up_to: 20}, limits: [{limit: 300, window: 10s, per: key, cost_from_call: true, cost: 2}], traffic: *busy}
  # Each of these has several limits that refuse in turn, and a call that one refuses must spend none of the others.
  - name: over/nested
    count: 2
    keys: 3
    calls: {addresses: 8, users: 12}
    limits:
      - {name: key, limit: 100, window: 20s, per: key}
      - {name: user, limit: 2, window: 5s, per: "attr:user", path: /v1/accounts/*/**}
      - {name: writes, limit: 1, window: 2s, burst: 3, per: ip, methods: [POST, PUT, DELETE]}
    traffic: *busy
  - {name: over/tenant, count: 2, keys: 3, limits: [{limit: 100, window: 20s, per: key}, {name: reads, limit: 300, window: 20s, methods: [GET]}], traffic: *busy}
  - {name: over/subject, count: 2, keys: 3, limits: [{limit: 2, window: 5s, per: key, methods: [GET]}, {name: hour, limit: 3k, window: 1h}], traffic: *busy}
  # Subjects that keep within their limits.
  - {name: within/keys, count: 4, keys: 20, limits: [{limit: 300, window: 1m, per: key}], traffic: &calm [{rate: 60}]}
  - {name: within/users, count: 4, calls: {users: 50}, limits: [{limit: 5, window: 1s, burst: 30, per: "attr:user"}], traffic: *calm}
changes:
  rate: 5
  events:
    - {at: 12s, tenant: over/keys, limit: {limit: 15, window: 10s, per: key}}
    - {at: 16s, tenant: over/addresses, plan: [{limit: 90, window: 1m, per: ip}]}
    - {at: 22s, tenant: over/users, limit: {limit: 1, window: 1s, burst: 4, per: "attr:user"}}
    - {at: 27s, tenant: over/second, limit: {limit: 60, window: 1s}}
    - {at: 33s, tenant: over/keys, limit: {limit: 40, window: 10s, per: key}}
    - {at: 37s, tenant: over/second, limit: {limit: 10, window: 1s, per: key}}
    - {at: 42s, tenant: over/slow-bucket, plan: [{name: other, limit: 1k, window: 1s}]}
    - {at: 44s, tenant: over/slow-bucket, plan: [{limit: 30, window: 1m, burst: 20, per: key}]}
    - {at: 52s, tenant: over/users, limit: {limit: 4, window: 1s, burst: 12, per: "attr:user"}}
faults:
  - {at: 8s, do: stop, target: us-east/gate-0, for: 500ms}
  - {at: 11s, do: stop, target: us-west/gate-0, for: 500ms}
  - {at: 14s, do: stop, target: eu-west/gate-0, for: 500ms}
  - {at: 17s, do: stop, target: ap-south/gate-0, for: 500ms}
  - {at: 20s, do: stop, target: ap-east/gate-0, for: 500ms}
  - {at: 23s, do: stop, target: us-east/gate-1, for: 500ms}
  - {at: 26s, do: stop, target: us-west/gate-1, for: 500ms}
  - {at: 29s, do: stop, target: eu-west/gate-1, for: 500ms}
  - {at: 32s, do: stop, target: ap-south/gate-1, for: 500ms}
  - {at: 35s, do: stop, target: ap-east/gate-1, for: 500ms}
  - {at: 38s, do: stop, target: us-east/keeper-0, for: 500ms}
  - {at: 41s, do: stop, target: us-west/keeper-0, for: 500ms}
  - {at: 44s, do: stop, target: eu-west/keeper-0, for: 500ms}
  - {at: 47s, do: stop, target: ap-south/keeper-0, for: 500ms}
  - {at: 50s, do: stop, target: ap-east/keeper-0, for: 500ms}
  - {at: 53s, do: stop, target: us-east/gate-0, for: 500ms}
  - {at: 56s, do: stop, target: us-west/gate-0, for: 500ms}
  - {at: 59s, do: stop, target: eu-west/gate-0, for: 500ms}
  - {at: 62s, do: stop, target: ap-south/gate-0, for: 500ms}
  - {at: 65s, do: stop, target: ap-east/gate-0, for: 500ms}
bars: [within/keys.refused = 0, within/users.refused = 0, within/keys.lost_up = 0, over/addresses.of_central >= 99%]
