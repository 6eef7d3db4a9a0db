about: A tenant spends much of its daily limit in its home, which is then cut off and retired. It goes on elsewhere.
duration: 32s
data: {tenants: 1, keys: 10, rules: 0}
tenants:
  - name: rover
    limits: [{limit: 8k, window: 24h}]
    traffic:
      - {for: 4s, rate: 500, regions: {ap-south: 1}}
      - {rate: 1k, regions: {us-east: 1}}
faults:
  - {at: 4s, do: cut, target: ap-south}
  - {at: 6s, do: retire, target: ap-south}
