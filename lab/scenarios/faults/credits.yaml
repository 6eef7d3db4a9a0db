about: Prepaid balances, meters and parents' limits are spent from every region, while grants are repeated and cancelled, children move and nodes fail.
duration: 60s
cluster: {gates: 2}
check_usage: true
traffic: [{rate: 500, sessions: 5}]
tenants:
  - {name: prepaid, count: 4, limits: [{forever: true}], traffic: &busy [{rate: 100}]}
  - {name: tokens, count: 4, calls: &costs {cost_up_to: 30}, plan: true, limits: [{forever: true, meter: tokens, wait: 500ms}], traffic: *busy}
  - {name: roaming, count: 2, limits: [{forever: true}], shape: {home: 100%, moves_every: 5s}, traffic: *busy}
  - {name: refunded, count: 2, limits: [{forever: true}], traffic: *busy}
  - name: meters
    count: 2
    calls: *costs
    limits:
      - {name: bare, limit: 12k, window: 20s, cost_from_call: true}
      - {name: tokens, limit: 1500, window: 1s, burst: 5k, meter: tokens}
      - {name: cents, limit: 4k, window: 24h, meter: cents, cost: 2}
    traffic: *busy
  - {name: platform, count: 2, limits: [{limit: 1500, window: 20s}, {name: credits, forever: true}], traffic: [{rate: 20}]}
  - {name: rival, calls: *costs, limits: [{limit: 3k, window: 1s, meter: tokens}, {name: keys, limit: 150, window: 20s, per: key}], traffic: [{rate: 20}]}
  - {name: shops, count: 12, parent: platform, limits: [{limit: 15, window: 1s}], traffic: [{rate: 240}]}
  - {name: movers, count: 4, calls: *costs, parent: platform, traffic: *busy}
changes:
  rate: 5
  events:
    - {at: 1s, tenant: prepaid, grant: {id: a, units: 300}}
    - {at: 1s, tenant: tokens, grant: {id: a, units: 10k}}
    - {at: 1s, tenant: roaming, grant: {id: a, units: 700}}
    - {at: 1s, tenant: refunded, grant: {id: a, units: 100k}}
    - {at: 1s, tenant: platform, grant: {limit: credits, id: a, units: 3k}}
    - {at: 12s, tenant: refunded, grant: {id: a, cancel: true}}
    - {at: 17s, tenant: prepaid, grant: {id: a, units: 300}}
    - {at: 19s, tenant: refunded, grant: {id: a, units: 100k}}
    - {at: 23s, tenant: prepaid, grant: {id: b, units: 400}}
    - {at: 24s, tenant: movers, parent: rival}
    - {at: 25s, tenant: roaming, grant: {id: b, units: 900}}
    - {at: 28s, tenant: refunded, grant: {id: b, units: 1k}}
    - {at: 30s, tenant: tokens, grant: {id: b, units: 15k}}
    - {at: 35s, tenant: tokens, plan: [{limit: 1k, window: 1s, meter: tokens}]}
    - {at: 39s, tenant: tokens, plan: [{forever: true, meter: tokens}]}
    - {at: 41s, tenant: platform, grant: {limit: credits, id: b, units: 1500}}
    - {at: 44s, tenant: movers, parent: ""}
    - {at: 46s, tenant: prepaid, grant: {id: c, units: 200}}
    - {at: 52s, tenant: movers, parent: platform}
faults:
  - {at: 8s, do: stop, target: us-east/gate-0, for: 1s}
  - {at: 22s, do: cut, target: eu-west, for: 5s}
  - {at: 30s, do: kill, target: leader, for: 3s}
  - {at: 37s, do: pause, target: us-west/gate-1, for: 3s}
  - {at: 48s, do: kill, target: ap-south/bank, for: 1s}
