about: A region is busy enough for its gates to pay for subjects themselves. Keys and regular addresses reach their limits, while its bank and other gates fail.
duration: 30s
cluster: {gates: 3, large: 1}
clients: {protocol: stream, stay: true}
traffic: [{rate: 100}]
tenants:
  - name: shop
    count: 40
    keys: 4
    calls: {addresses: 5k, users: 20, regulars: 30%}
    limits:
      - {name: key, limit: 550, window: 5s, per: key}
      - {name: user, limit: 100, window: 1s, burst: 300, per: "attr:user"}
      - {name: ip, limit: 200, window: 10s, per: ip}
    traffic: [{rate: 600, regions: {us-east: 1}}]
faults:
  - {at: 6s, do: kill, target: us-east/other-gate, for: 1s}
  - {at: 12s, do: kill, target: us-east/bank, for: 1s}
  - {at: 18s, do: pause, target: us-east/backup, for: 1s}
  - {at: 23s, do: stop, target: us-east/bank, for: 1s}
