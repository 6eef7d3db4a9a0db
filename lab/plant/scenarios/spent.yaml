about: Two tenants spend a limit in one region, which soon has to ask the others for units, and then go on calling.
duration: 30s
data: {tenants: 1, keys: 10, rules: 0}
tenants:
  # The lengths differ, so that a run seldom has an edge of both windows in it.
  - {name: one, limits: [{limit: 500, window: 3001s}], traffic: [{rate: 1k, regions: {us-east: 1}}]}
  - {name: other, limits: [{limit: 500, window: 3499s}], traffic: [{rate: 1k, regions: {ap-east: 1}}]}
