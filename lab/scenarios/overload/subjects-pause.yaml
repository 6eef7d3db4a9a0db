about: >
  Every call has limits for its key, user and address, at 150,000 calls a second in one region. Each of its gates pauses for 300 ms,
  the bank's last. Each bar begins 500 ms after a pause has ended. With --no-faults, compare its CPU with that of subjects-plain.yaml.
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
    limits:
      - {name: api, limit: 1M, window: 1s}
      - {name: key, limit: 6000, window: 1m, per: key}
      - {name: user, limit: 20k, window: 1s, burst: 100k, per: "attr:user"}
      - {name: ip, limit: 600, window: 1m, per: ip}
    traffic: [{rate: 150, regions: {us-east: 1}}]

faults:
  - {at: 7.2s, do: pause, target: us-east/other-gate, for: 300ms}
  - {at: 12.2s, do: pause, target: us-east/backup, for: 300ms}
  - {at: 17.2s, do: pause, target: us-east/bank, for: 300ms}

bars:
  - us-east.late@4s..7s < 0.1%
  - us-east.late@8s..12s < 0.1%
  - us-east.late@13s..17s < 0.1%
  - us-east.late@18s.. < 0.1%
