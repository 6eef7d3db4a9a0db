about: >
  Every call has limits for its key, user and address, so the region's bank counts each one. The rate climbs past what that bank
  can take, and then falls. The rates suit a machine of eight cores. Fit them to another with --scale.
duration: 32s
cluster: {gates: 3, large: 1}
clients: {protocol: stream, stay: true}

traffic: [{rate: 100}]
tenants:
  - name: shop
    count: 1000
    keys: 20
    plan: true
    calls: {addresses: 2k, users: 2k}
    limits:
      - {name: api, limit: 1M, window: 1s}
      - {name: key, limit: 60k, window: 1m, per: key}
      - {name: user, limit: 20k, window: 1s, burst: 100k, per: "attr:user"}
      - {name: ip, limit: 600, window: 1m, per: ip}
    traffic:
      - {for: 4s, rate: 100, regions: {us-east: 1}}
      - {for: 4s, rate: 200}
      - {for: 4s, rate: 300}
      - {for: 4s, rate: 400}
      - {for: 4s, rate: 600}
      - {for: 4s, rate: 900}
      - {rate: 100}

bars:
  - us-east.late@5s..8s < 0.1%
  - us-east.kept@21s..24s >= 80%
  - us-east.late@25s.. < 0.1%
