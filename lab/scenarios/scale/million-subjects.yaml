about: >
  Over a million users each have ten calls a month over all regions. Nearly every call is a user's first, and so asks the other regions for more.
  It fits eight cores.
duration: 70s
warm_up: 5s
cluster: {gates: 2}
clients: {protocol: stream, stay: true}

traffic: [{rate: 100}]
tenants:
  - name: app
    calls: {users: 4M}
    limits: [{limit: 10, month: true, per: "attr:user", global: true}]
    traffic: [{rate: 20k}]

bars:
  - app.first_time >= 99%
