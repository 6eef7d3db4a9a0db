# Traefik's static config, for Traefik 3.7 or later. The routes are in traefik-dynamic.yaml, and docs/proxies.md explains both.
# Start it from this folder: traefik --configFile=traefik.yaml
global: {checkNewVersion: false, sendAnonymousUsage: false}

providers:
  file: {filename: traefik-dynamic.yaml, watch: true}

entryPoints:
  web:
    address: 127.0.0.1:8080
    http:
      encodeQuerySemicolons: true # or Traefik turns a ; into &, which makes a parameter of what follows
      sanitizePath: false # the gate refuses an ambiguous path, as it does behind the other proxies
    transport:
      respondingTimeouts: {readTimeout: 10m} # the default of 60 s also bounds an upload or a gRPC stream
    forwardedHeaders:
      # Traefik would drop these before the check if a client named them in Connection.
      connection: [Authorization, X-Api-Key, Tollgate-Session, Tollgate-Min-Version, Tollgate-Max-Wait]

  # ForwardAuth takes one address, so checks come back here to be spread over the gates.
  # Keep this on loopback: it passes X-Forwarded-* on as they are.
  gates:
    address: 127.0.0.1:7479
    forwardedHeaders:
      trustedIPs: [127.0.0.1/32]
      notAppendXForwardedFor: true

# The plugin does what Traefik's own middlewares cannot. Traefik must be started in the folder that holds plugins-local/.
experimental:
  abortOnPluginFailure: true
  localPlugins: {tollgate: {moduleName: tollgate}}
