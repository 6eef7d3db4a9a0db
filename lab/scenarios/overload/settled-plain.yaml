about: The calls of settled.yaml, with no tickets.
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
    limits: [{name: tokens, limit: 10M, window: 1m, cost: 5}]
    traffic: [{rate: 200, regions: {us-east: 1}}]

bars:
  - us-east.late@6s.. < 0.1%
