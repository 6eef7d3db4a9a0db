about: Each of two gates decides 200,000 calls a second, and each is settled below its estimate. settled-plain.yaml is the measure of what that costs.
duration: 24s
warm_up: 6s
cluster: {gates: 2, large: 1}
clients: {protocol: stream, stay: true}

traffic: [{rate: 100}]
tenants:
  - name: shop
    count: 2000
    keys: 20
    plan: true
    limits: [{name: tokens, limit: 10M, window: 1m, cost: 5, cost_from_answer: true}]
    traffic: [{rate: 200, regions: {us-east: 1}}]

bars:
  - us-east.late@6s.. < 0.1%
