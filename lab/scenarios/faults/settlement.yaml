about: Tickets of every kind of limit are settled soon, late, never or twice, while limits are edited and banks are killed, paused, stopped and cut off.
duration: 90s
cluster: {gates: 3}
clients: {stay: true, settle: true, excesses: true}
check_usage: true
traffic: [{rate: 200, sessions: 2}]
tenants:
  - {name: day, count: 3, limits: [{limit: 4k, window: 24h, cost: 10, cost_from_answer: true, hold: 3s}], traffic: &calm [{rate: 50}]}
  - {name: minute, count: 2, plan: true, limits: [{limit: 1k, window: 20s, cost: 10, cost_from_answer: true, free_on_failure: true, hold: 10s}], traffic: *calm}
  - {name: seconds, count: 2, limits: [{limit: 200, window: 5s, cost: 10, cost_from_answer: true, hold: 3s}], traffic: *calm}
  - {name: free, count: 2, limits: [{limit: 150, window: 20s, free_on_failure: true, hold: 3s}], traffic: *calm}
  - {name: bucket, count: 2, limits: [{limit: 40, window: 1s, burst: 200, cost: 10, cost_from_answer: true, hold: 3s}], traffic: *calm}
  - {name: prepaid, count: 2, limits: [{forever: true, cost: 10, cost_from_answer: true, hold: 3s}], traffic: *calm}
  - {name: keys, count: 2, keys: 2, limits: [{limit: 60, window: 15s, per: key, cost: 10, cost_from_answer: true, hold: 3s}], traffic: *calm}
  - {name: global, count: 2, keys: 2, limits: [{limit: 400, window: 30s, per: key, global: true, cost: 10, cost_from_answer: true, hold: 3s}], traffic: *calm}
  - {name: open, count: 2, limits: [{limit: 3, open: true, hold: 3s}], traffic: &busy [{rate: 100}]}
  - {name: open-keys, keys: 3, limits: [{limit: 2, open: true, per: key, hold: 8s}], traffic: *busy}
  - {name: platform, limits: [{name: at-once, limit: 6, open: true, hold: 3s}], traffic: [{rate: 5}]}
  - {name: shops, count: 3, parent: platform, limits: [{limit: 500, window: 30s, cost: 10, cost_from_answer: true, hold: 3s}], traffic: *calm}
changes:
  rate: 2
  events:
    - {at: 1s, tenant: prepaid, grant: {id: a, units: 1500}}
    - {at: 13s, tenant: open, limit: {limit: 1, open: true, hold: 6s}}
    - {at: 21s, tenant: minute, plan: [{limit: 1500, window: 20s, cost: 20, cost_from_answer: true, hold: 2s}]}
    - {at: 30s, tenant: prepaid, grant: {id: a, units: 1500}}
    - {at: 41s, tenant: open, limit: {limit: 4, open: true, hold: 2s}}
    - {at: 48s, tenant: prepaid, grant: {id: b, units: 1k}}
    - {at: 56s, tenant: shops, parent: ""}
faults:
  - {at: 12s, do: stop, target: us-east/bank, for: 2s}
  - {at: 20s, do: pause, target: us-west/bank, for: 4s}
  - {at: 27s, do: stop, target: ap-south, for: 1s}
  - {at: 34s, do: cut, target: eu-west, for: 5s}
  - {at: 40s, do: kill, target: us-east/bank, for: 2s}
  - {at: 47s, do: kill, target: leader, for: 3s}
  - {at: 55s, do: pause, target: us-east/backup, for: 3s}
  - {at: 63s, do: kill, target: us-west, for: 2s}
  - {at: 75s, do: kill, target: eu-west/bank, for: 2s}
