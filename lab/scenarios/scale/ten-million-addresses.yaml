about: >
  One public tenant is called from ten million addresses in a minute, all in one region. That must reset no regular caller's
  count, and must not slow the tenants beside it.
duration: 65s
align: 1m
cluster: {gates: 2}
traffic: [{rate: 5k, sessions: 5}]
tenants:
  - {name: public, calls: {addresses: 130M, regulars: 1%}, limits: [{limit: 100, window: 1m, per: ip}], traffic: [{rate: 177k, regions: &one {us-east: 1}}]}
  - {name: neighbours, count: 8, calls: {addresses: 20k}, limits: [{limit: 100, window: 1m, per: ip}], traffic: [{rate: 200, regions: *one}]}
  - {name: plain, count: 8, limits: [{limit: 2k, window: 1s}], traffic: [{rate: 200, regions: *one}]}
changes: {rate: 5}
bars: [neighbours.refused = 0, neighbours.p99 < 5ms, plain.p99 < 5ms, gate_memory < 1GiB, stale = 0]
