about: >
  A tenant is over its limit in every region. A region is cut off, and another is given more weight while the first still has its lease.
  That is done twice, since the first cut may take the leader, and the weight then comes too late.
duration: 16s
clients: {stay: true}
data: {tenants: 1, keys: 10, rules: 0}
tenants:
  - name: flood
    limits: [{limit: 500, window: 1s}]
    traffic: [{rate: 3k, regions: {us-east: 1, us-west: 1, eu-west: 1, ap-south: 1, ap-east: 1}}]
faults:
  - {at: 3200ms, do: cut, target: ap-south, for: 3s}
  - {at: 3250ms, do: weigh, target: us-west, weight: 10}
  - {at: 11200ms, do: cut, target: ap-south, for: 3s}
  - {at: 11250ms, do: weigh, target: eu-west, weight: 100}
