about: >
  One tenant sends a gate with one core several times what it can decide. Its calls must be shed before anybody else's.
duration: 20s
cluster: {cores: 1}
clients: {stay: true}

data: {keys: 1M, tenants: 10k, rules: 25k, sessions: 10k, limited: 0}
traffic:
  - {rate: 100k, regions: {us-east: 1}}
tenants:
  - name: flooder
    traffic:
      - {for: 5s, rate: 0, regions: {us-east: 1}}
      - {for: 10s, rate: 3M}
      - {rate: 0}

bars:
  - flooder.late > 10%    # or the gate was not overloaded
  - crowd.late < 0.1%
  - crowd.p99 < 50ms
  - stale = 0
