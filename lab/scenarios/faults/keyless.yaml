about: >
  Half of the calls have a JWT or no credential. Tokens and subjects are revoked, the issuer's keys rotate, and tenants change
  plans, while regions are lost and return, and gates start again from their copies and from snapshots.
duration: 45s
cluster: {log_retain: 64k}
clients: {stay: true}
data: {tenants: 50, keys: 5k, rules: 200, sessions: 200}
traffic: [{rate: 3k, sessions: 10}]
mix: {keyless: 50%, changed: 5%}
changes: {rate: 15, kinds: {revoke: 1, rule: 1, keyless: 6}}
faults:
  - {at: 5s, do: kill, target: us-east, for: 5s}
  - {at: 16s, do: cut, target: eu-west, for: 5s}
  - {at: 27s, do: kill, target: ap-south/gate-0, for: 2s}
  - {at: 33s, do: pause, target: us-west, for: 4s}
bars: [stale_elsewhere = 0]
