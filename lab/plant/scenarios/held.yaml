about: Tenants send more than their limits, which have a wait, so calls are held across the edges of windows while the policy changes.
duration: 9s
data: {tenants: 20, keys: 2k, rules: 100}
tenants:
  - {name: patient, count: 3, limits: [{limit: 50, window: 1s, wait: 800ms}], traffic: [{rate: 100}]}
changes: {rate: 30}
