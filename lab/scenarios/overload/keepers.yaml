about: >
  Every keeper is held to a fifth of a core, and is sent ten times the usual sessions. Revocations must not wait behind them.
duration: 30s
cluster: {gates: 2, sessions_per_second: 1M}
clients: {stay: true}

data: {keys: 100k, tenants: 1k, rules: 2500}
traffic:
  - {for: 5s, rate: 5k, sessions: 5500}
  - {for: 20s, sessions: 55k}
  - {sessions: 5500}
changes: {rate: 50, kinds: {revoke: 1}}
faults:
  - {at: 5s, do: throttle, target: keepers, by: 20ms, for: 20s}

bars:
  - change_p99 < 2s
  - stale = 0
