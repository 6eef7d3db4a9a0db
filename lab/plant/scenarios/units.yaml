about: Calls with their own costs are billed.
duration: 4s
check_usage: true
data: {tenants: 20, keys: 2k, rules: 100}
tenants:
  - {name: metered, calls: {cost_up_to: 20}, limits: [{limit: 500, window: 1s, cost_from_call: true}], traffic: [{rate: 300}]}
  - {name: tokens, calls: {cost_up_to: 20}, limits: [{limit: 1500, window: 1s, meter: tokens}], traffic: [{rate: 100}]}
