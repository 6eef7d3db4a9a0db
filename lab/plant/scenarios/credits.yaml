about: Balances, meters and a parent's limit are spent, while one grant is repeated and another is cancelled.
duration: 12s
data: {tenants: 20, keys: 2k, rules: 100}
tenants:
  - {name: prepaid, count: 2, limits: [{forever: true}], traffic: &busy [{rate: 200}]}
  - {name: refunded, limits: [{forever: true}], traffic: *busy}
  - {name: metered, calls: {cost_up_to: 20}, limits: [{limit: 5k, window: 1h, meter: tokens}], traffic: *busy}
  - {name: platform, limits: [{limit: 300, window: 1h}], traffic: [{rate: 10}]}
  - {name: shops, count: 4, parent: platform, limits: [{limit: 1k, window: 1h}], traffic: *busy}
changes:
  events:
    - {at: 1s, tenant: prepaid, grant: {id: a, units: 200}}
    - {at: 1s, tenant: refunded, grant: {id: a, units: 100k}}
    - {at: 3s, tenant: refunded, grant: {id: a, cancel: true}}
    - {at: 5s, tenant: prepaid, grant: {id: a, units: 200}}
    - {at: 7s, tenant: prepaid, grant: {id: b, units: 100}}
