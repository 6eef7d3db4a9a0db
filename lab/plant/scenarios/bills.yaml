about: Calls are settled at other costs than their estimates, often twice, and usage is compared with the record.
duration: 6s
check_usage: true
clients: {settle: true, excesses: true}
data: {tenants: 20, keys: 2k, rules: 100}
tenants:
  - {name: tokens, limits: [{limit: 1M, window: 1m, cost: 10, cost_from_answer: true, free_on_failure: true}], traffic: [{rate: 200}]}
