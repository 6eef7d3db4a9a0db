about: >
  Tenants flood every kind of limit while regions' weights change. The leader's region is retired while it is up and takes calls.
  Another is cut off, is retired, and comes back. Then one of the three that are left dies for a while.
duration: 75s
cluster: {gates: 2}
check_usage: true
mix: {hops: 0, tokens: 0}
traffic: [{rate: 1k, sessions: 10}]
tenants:
  - {name: second, limits: [{limit: 100, window: 1s}], traffic: &flood [{rate: 200}]}
  - {name: bucket, limits: [{limit: 50, window: 1s, burst: 500}], traffic: *flood}
  - {name: brief, limits: [{limit: 3k, window: 20s}], traffic: *flood}
  - {name: lasting, limits: [{limit: 11k, window: 50m}], traffic: *flood}
  - {name: daily, limits: [{limit: 11k, window: 24h}], traffic: *flood}
  - {name: homely, count: 5, declares_home: true, limits: [{limit: 800, window: 24h}, {limit: 15, window: 1s}], shape: {home: 60%}, traffic: [{rate: 20}]}
changes: {rate: 10, kinds: {revoke: 1, key: 1, rule: 1}}
faults:
  - {at: 3s, do: weigh, target: us-east, weight: 8}
  - {at: 6s, do: weigh, target: eu-west, weight: 0}
  - {at: 10s, do: weigh, target: ap-east, weight: 100}
  - {at: 13s, do: weigh, target: ap-east, weight: 2}
  - {at: 16s, do: retire, target: leader-region}
  - {at: 30s, do: cut, target: ap-east, for: 28s}
  - {at: 31s, do: weigh, target: leader-region, weight: 3}
  - {at: 33s, do: retire, target: ap-east}
  - {at: 65s, do: kill, target: leader, for: 5s}
bars: [stale_up = 0]
