about: A tenant spends its daily limit in every region. Then a region is cut off, and another is given most of the weight.
duration: 12s
data: {tenants: 1, keys: 10, rules: 0}
tenants:
  - name: everywhere
    limits: [{limit: 1k, window: 24h}]
    traffic: [{rate: 500}]
  - name: quick
    limits: [{limit: 200, window: 10s}]
    traffic: [{rate: 500}]
faults:
  - {at: 3s, do: cut, target: ap-south, for: 8s}
  - {at: 5s, do: weigh, target: us-west, weight: 100}
  - {at: 8s, do: weigh, target: eu-west, weight: 100}
