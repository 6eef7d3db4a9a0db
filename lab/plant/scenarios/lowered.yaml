about: A daily limit is lowered below what the regions were dealt. Then its tenant tries to spend the old one.
duration: 14s
data: {tenants: 1, keys: 10, rules: 0}
tenants:
  - {name: downgraded, limits: [{limit: 1k, window: 24h}], traffic: [{for: 9s, rate: 1}, {rate: 500}]}
changes:
  events: [{at: 1s, tenant: downgraded, limit: {limit: 300, window: 24h}}]
