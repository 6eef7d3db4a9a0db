about: Calls with their own costs exceed limits that have patterns and methods.
duration: 6s
data: {tenants: 20, keys: 2k, rules: 100}
tenants:
  - {name: routes, calls: &costs {cost_up_to: 20}, limits: [{limit: 200, window: 1s, path: /v1/*/*, methods: [GET, PUT], cost_from_call: true}], traffic: &busy [{rate: 300}]}
  - {name: keys, keys: 2, calls: *costs, limits: [{limit: 40, window: 1s, per: key, cost_from_call: true}], traffic: *busy}
