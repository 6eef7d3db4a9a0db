about: >
  One of a region's two gates is stopped cleanly and started again, which must cost nothing. Then the
  other is killed, which may cost 2 s of refusals on limits by the second, and started.
duration: 1m
cluster: {gates: 2}
clients: {tick: 1ms}
data: {tenants: 1, keys: 4, rules: 0, limited: 0%}

faults:
  - {at: 20s, do: stop, target: us-east/gate-0, for: 10s}
  - {at: 40s, do: kill, target: us-east/gate-1, for: 10s}

tenants:                        # with so much room that a healthy cluster refuses nothing
  - {name: busy, count: 12, keys: 1, limits: [{limit: 1000, window: 1s}], traffic: [{rate: 500}]}
  - {name: quiet, count: 200, keys: 1, limits: [{limit: 1000, window: 1s}], traffic: [{rate: 20, regions: {us-east: 1}}]}
  - {name: minute, count: 200, keys: 1, limits: [{limit: 600, window: 1m}], traffic: [{for: 40s, rate: 5, regions: {us-east: 1}}, {rate: 0}]}

bars:
  - refused@15s..20s = 0          # before any fault, for comparison
  - refused@20s..30s = 0          # the clean stop
  - refused@30s..40s = 0          # the start after it
  - refused@42s..50s = 0          # from 2 s after the kill
  - refused@50s..60s = 0          # the start after that
  - of_central_unprobed@20s..40s >= 99.99% # nor may the clean ones lose calls in another way, apart from probes of the gate while it is down
  - lost_up@20s..40s = 0          # and the gates that are up may lose none at all
