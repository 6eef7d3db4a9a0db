about: >
  The slowest moments, one after another at full size: tables grow (10 s), 10,000 keys are revoked (25 s),
  that burst of sessions expires (30 s), the leader dies (45 s), a minute turns (60 s), a gate dies (70 s)
  and takes a snapshot, and so does a keeper (90 s).
duration: 2m
align: 1m

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M}
traffic:
  - {for: 10s, rate: 2M, sessions: 5500}
  - {for: 5s, sessions: 25k}
  - {sessions: 5500}
mix: {session_ttl: 20s}
tenants:
  - {name: stolen, keys: 10k, traffic: [{rate: 1k}]}
changes:
  rate: 50
  events: [{at: 25s, tenant: stolen, revoke: true}]
faults:
  - {at: 45s, do: kill, target: leader, for: 5s}
  - {at: 70s, do: kill, target: ap-south/gate-0, for: 1s}
  - {at: 90s, do: wipe, target: ap-east/keeper-0, for: 1s}

bars:                           # where nothing dies; the report has the others' seconds, with the calls that were refused
  - us-east.p99.9 < allowed_tail
  - eu-west.p99.9 < allowed_tail
  - us-east.worst_second_p99 < 5ms
  - eu-west.worst_second_p99 < 5ms
