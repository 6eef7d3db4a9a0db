# Traefik with no Tollgate.
http:
  routers:
    all: {entryPoints: [web], rule: "PathPrefix(`/`)", service: api}
  services:
    api: {loadBalancer: {servers: [{url: "http://127.0.0.1:9000"}]}}
