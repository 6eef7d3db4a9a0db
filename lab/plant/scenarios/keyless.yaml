about: Callers with JWTs and with no credential, and a gate that starts again after some of them have been revoked.
duration: 9s
clients: {stay: true}
data: {tenants: 20, keys: 2k, rules: 100, sessions: 100}
traffic: [{rate: 2k}]
mix: {keyless: 60%, changed: 10%}
changes: {rate: 20, kinds: {keyless: 1}}
faults:
  - {at: 3s, do: kill, target: ap-south/gate-0, for: 500ms}
