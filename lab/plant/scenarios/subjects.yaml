about: Keys, addresses and users send more than their limits, while one bank is restarted and another is killed.
duration: 20s
cluster: {gates: 2}
data: {tenants: 20, keys: 2k, rules: 100}
tenants:
  - {name: keys, count: 8, keys: 2, limits: [{limit: 5, window: 1h, per: key}], traffic: &some [{rate: 40}]}
  - {name: addresses, calls: {addresses: 16}, limits: [{limit: 3, window: 5s, per: ip}], traffic: [{rate: 200}]}
  - {name: users, count: 8, calls: {users: 3}, limits: [{limit: 6, window: 1m, burst: 5, per: "attr:user"}], traffic: *some}
  - {name: global, count: 2, keys: 2, limits: [{limit: 10, window: 1h, per: key, global: true}], traffic: *some}
  - {name: both, keys: 2, limits: [{limit: 1k, window: 1h}, {name: reads, limit: 2, window: 1h, per: key, methods: [GET]}], traffic: [{rate: 100}]}
  - {name: nested, keys: 2, limits: [{limit: 200, window: 1h, per: key}, {name: reads, limit: 5, window: 1s, methods: [GET]}], traffic: [{rate: 100}]}
faults:
  - {at: 3s, do: stop, target: us-west/bank, for: 1s}
  - {at: 5s, do: kill, target: eu-west/bank, for: 1s}
