about: Tickets of windows, a bucket and limits on open calls are settled soon, late, never or twice, and a bank is killed near the end.
duration: 20s
cluster: {gates: 2}
clients: {settle: true, excesses: true}
data: {tenants: 20, keys: 2k, rules: 100}
tenants:
  - {name: month, count: 2, limits: [{limit: 1200, month: true, cost: 10, cost_from_answer: true, hold: 1s}], traffic: &busy [{rate: 100}]}
  - {name: slow, limits: [{limit: 600, month: true, cost: 4, cost_from_answer: true, hold: 1s}], traffic: [{rate: 15}]}
  - {name: free, count: 2, limits: [{limit: 100, month: true, free_on_failure: true, hold: 1s}], traffic: *busy}
  - {name: bucket, limits: [{limit: 10, window: 1s, burst: 300, cost: 40, cost_from_answer: true, hold: 5s}], traffic: *busy}
  - {name: keys, keys: 2, limits: [{limit: 200, window: 24h, per: key, cost: 40, cost_from_answer: true, hold: 5s}], traffic: *busy}
  - {name: open, count: 2, limits: [{limit: 4, open: true, hold: 3s}], traffic: *busy}
  - {name: stuck, count: 2, limits: [{limit: 3, open: true, hold: 30s}], traffic: *busy}
faults:
  - {at: 15s, do: kill, target: us-east/bank, for: 1s}
