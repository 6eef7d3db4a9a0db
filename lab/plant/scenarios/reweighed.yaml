about: >
  A tenant is over its limit in every region, and weights change while one region hears everything a second late.
  That is done twice, since the first such region may be the leader's.
duration: 16s
clients: {stay: true}
data: {tenants: 1, keys: 10, rules: 0}
tenants:
  - name: flood
    limits: [{limit: 500, window: 1s}]
    traffic: [{rate: 3k, regions: {us-east: 1, us-west: 1, eu-west: 1, ap-south: 1, ap-east: 1}}]
faults:
  - {at: 1s, do: delay, target: all, peer: ap-south, by: 1s, for: 6s}
  - {at: 2s, do: weigh, target: us-west, weight: 4}
  - {at: 8s, do: delay, target: all, peer: ap-east, by: 1s, for: 7s}
  - {at: 9s, do: weigh, target: eu-west, weight: 100}
