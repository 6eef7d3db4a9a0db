about: The calls of subjects-pause.yaml, with no pause and only the limit of each tenant.
duration: 24s
warm_up: 4s
cluster: {gates: 3, large: 1}
clients: {protocol: stream, stay: true}

traffic: [{rate: 100}]
tenants:
  - name: shop
    count: 1000
    keys: 20
    plan: true
    calls: {addresses: 100k, users: 100k}
    limits: [{name: api, limit: 1M, window: 1s}]
    traffic: [{rate: 150, regions: {us-east: 1}}]

bars:
  - us-east.late@4s.. < 0.1%
