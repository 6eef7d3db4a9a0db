about: The traffic moves round the world in five minutes, while rules change.
duration: 5m

data: {keys: 40M, tenants: 120k, rules: 300k, sessions: 5M}
traffic:
  - {for: 1m, ramp: true, rate: 2M, sessions: 5500, regions: {ap-east: 60, ap-south: 25, us-west: 15}}
  - {for: 1m, ramp: true, regions: {ap-south: 60, eu-west: 25, ap-east: 15}}
  - {for: 1m, ramp: true, regions: {eu-west: 60, us-east: 25, ap-south: 15}}
  - {for: 1m, ramp: true, regions: {us-east: 60, us-west: 25, eu-west: 15}}
  - {for: 1m, ramp: true, regions: {us-west: 60, ap-east: 25, us-east: 15}}
mix: {tokens: 100%, changed: 1%}
changes: {rate: 50, kinds: {rule: 80, limit: 10, revoke: 10}}

bars:
  - first_time >= 99.8%
  - 1m.first_time >= 99.8%
  - over_share >= 95%
  - p99.9 < 5ms
  - stale = 0
