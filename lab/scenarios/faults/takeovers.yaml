about: >
  A region's bank, its backup, its keeper and another gate are each killed, and then each paused. Every call with a limit for each
  subject needs the bank, so those calls time a takeover: from a second after a fault, none may be refused. Nobody is shut out.
duration: 90s
cluster: {gates: 3, large: 1}
data: {tenants: 1, keys: 4, rules: 0, limited: 0%}

tenants:                        # with so much room that a healthy cluster refuses nothing
  - {name: subjects, count: 4, keys: 10, limits: [{limit: 100k, window: 24h, per: key}], traffic: &home [{rate: 100, regions: {us-east: 1}}]}
  - {name: bucket, count: 10, keys: 1, limits: [{limit: 1000, window: 1s, burst: 2000}], traffic: *home}
  - {name: month, count: 10, keys: 1, limits: [{limit: 100k, month: true}], traffic: *home}

faults:
  - {at: 10s, do: kill, target: us-east/bank, for: 3s}
  - {at: 20s, do: kill, target: us-east/backup, for: 3s}
  - {at: 30s, do: kill, target: us-east/keeper-0, for: 3s}
  - {at: 40s, do: kill, target: us-east/other-gate, for: 3s}
  - {at: 50s, do: pause, target: us-east/bank, for: 3s}
  - {at: 60s, do: pause, target: us-east/backup, for: 3s}
  - {at: 70s, do: pause, target: us-east/keeper-0, for: 3s}
  - {at: 80s, do: pause, target: us-east/other-gate, for: 3s}

bars:
  - refused@5s..10s = 0           # before any fault, for comparison
  - refused@11s..20s = 0
  - refused@21s..30s = 0
  - refused@31s..40s = 0
  - refused@40s..50s = 0          # the other gate loses only its calls in flight
  - refused@51s..60s = 0
  - refused@61s..70s = 0
  - refused@71s..80s = 0
  - refused@81s..90s = 0
