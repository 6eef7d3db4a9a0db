about: >
  Shadow limits are enforced, and limits are lowered, once their tenants have spent more than the new limit in one region.
  The tenants then call every region. The second round of edits meets a cut.
duration: 50s
cluster: {gates: 2}
traffic: [{rate: 500, sessions: 10}]
tenants:
  - {name: month, count: 3, limits: [{limit: 3000, month: true, shadow: true}], traffic: &moving [{for: 10s, rate: 320, regions: {eu-west: 1}}, {for: 40s, rate: 100, regions: {us-east: 1, us-west: 1, eu-west: 1, ap-south: 1, ap-east: 1}}]}
  - {name: planned, count: 3, plan: true, limits: [{limit: 3000, window: 24h, shadow: true}], traffic: *moving}
  - {name: short, count: 3, limits: [{limit: 3000, window: 30m, shadow: true}], traffic: *moving}
  - {name: lowered, count: 3, limits: [{limit: 20000, window: 24h}], traffic: *moving}
  - {name: cut-shadow, count: 3, limits: [{limit: 3000, window: 24h, shadow: true}], traffic: *moving}
  - {name: cut-lowered, count: 3, limits: [{limit: 20000, window: 30m}], traffic: *moving}
changes:
  rate: 10
  events:
    - {at: 14s, tenant: month, limit: {limit: 3000, month: true}}
    - {at: 15s, tenant: planned, plan: [{limit: 3000, window: 24h}]}
    - {at: 16s, tenant: short, limit: {limit: 3000, window: 30m}}
    - {at: 17s, tenant: lowered, limit: {limit: 3000, window: 24h}}
    - {at: 30s, tenant: cut-shadow, limit: {limit: 3000, window: 24h}}
    - {at: 31s, tenant: cut-lowered, limit: {limit: 3000, window: 30m}}
faults:
  - {at: 29s, do: cut, target: eu-west, for: 10s}
