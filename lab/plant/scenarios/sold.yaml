about: Two tenants rest and then press on token buckets. Others press on a plan that is lowered.
duration: 16s
data: {tenants: 1, keys: 10, rules: 0}
tenants:
  - {name: bucket, limits: [{limit: 20, window: 1s, burst: 100}], traffic: [{for: 8s, rate: 5}, {for: 8s, rate: 500}]}
  - {name: large, limits: [{limit: 500, window: 1s, burst: 1k}], traffic: [{for: 8s, rate: 5}, {for: 8s, rate: 2k}]}
  - name: planned
    count: 5
    plan: true
    limits: [{limit: 200, window: 1s}]
    traffic: [{rate: 120, regions: {us-east: 1, us-west: 1, eu-west: 1, ap-south: 1, ap-east: 1}}]
changes:
  events: [{at: 8s, tenant: planned, plan: [{limit: 50, window: 1s}]}]
