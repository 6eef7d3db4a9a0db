about: >
  The sessions and changes of plans, with almost no calls. It shows what a cluster costs before it decides anything.
duration: 25s
warm_up: 8s
cluster: {gates: 2}

data: {keys: 400k, tenants: 12k, rules: 30k, sessions: 100k, plans: [25, 100, 1k, 10k, 100k, 1M]}
traffic:
  - {rate: 1k, sessions: 5500}
shape:
  home: 90%
  homes: {us-east: 15, us-west: 7, eu-west: 7, ap-south: 3, ap-east: 3}
changes: {rate: 50}

bars:
  - change_p99 < 400ms
  - session_p99 < 400ms
  - stale = 0
