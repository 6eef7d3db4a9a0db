# Tollgate in front of an API, with Traefik. Change the addresses of the API and the gates, at the end. Traefik follows
# edits to this file while it runs. docs/proxies.md explains it.
# If the gates have key_header set, remove "#key_header " from the start of each line that has it.
# That lets callers send the key in a header such as X-Api-Key, a gain that was not measured. It is off because the
# gates' setting is, and the header's name is your API's own. See journal/decisions/off-by-default.md and docs/proxies.md.
# Traefik cannot settle a call. To give the API the ticket, so that it can, remove "#settle " in the same way. It is off because
# an API that shows its headers would then show the ticket. See journal/decisions/settling-from-outside.md.
http:
  routers:
    # Every call is checked here. It then goes to the child router of the highest priority that matches.
    checked:
      entryPoints: [web]
      rule: "!Method(`CONNECT`)" # a tunnel could carry unchecked calls
      priority: 1
      middlewares: [prepare, present-version, linger, tollgate, withhold]
    # ForwardAuth takes any 2xx for an allow, even that of another server at a gate's address. Such a call gets 503.
    undecided:
      parentRefs: [checked]
      priority: 1
      rule: "!Header(`Tollgate-Decision`, `allow`)"
      service: nobody
    allowed:
      parentRefs: [checked]
      priority: 2
      rule: Header(`Tollgate-Decision`, `allow`)
      middlewares: [tell-the-client, hide-cost]

    # A CORS preflight may pass with no key, so it may have no body.
    preflight:
      parentRefs: [allowed]
      priority: 40
      rule: Method(`OPTIONS`) && HeaderRegexp(`Access-Control-Request-Method`, `^`)
      middlewares: [no-upgrade, find-empty-body, no-body]
      service: api
    websocket:
      parentRefs: [allowed]
      priority: 30
      rule: Method(`GET`) && HeaderRegexp(`Upgrade`, `(?i)^websocket$`)
      middlewares: [only-websocket]
      service: api
    grpc:
      parentRefs: [allowed]
      priority: 20
      rule: Method(`POST`) && HeaderRegexp(`Content-Type`, `^application/grpc($|[+;])`)
      middlewares: [no-upgrade]
      service: api-grpc
    plain:
      parentRefs: [allowed]
      priority: 10
      rule: PathPrefix(`/`)
      middlewares: [no-upgrade]
      service: api

    # Clients create and end sessions here. Leave it out if yours do not.
    sessions:
      entryPoints: [web]
      priority: 2
      rule: Path(`/tollgate/sessions`) && (Method(`POST`) || Method(`DELETE`))
      middlewares: [prepare, present-version, no-upgrade, no-cookies, sessions-path, find-empty-body, next-gate]
      service: gates

    gates:
      entryPoints: [gates]
      rule: Path(`/v1/check`)
      middlewares: [next-gate]
      service: gates

  middlewares:
    tollgate:
      forwardAuth:
        address: http://127.0.0.1:7479/v1/check
        trustForwardHeader: false
        maxResponseBodySize: 65536
        # The gate gets these and no others, so a client cannot supply facts.
        authRequestHeaders:
          - Authorization
          - Tollgate-Session
          - Tollgate-Min-Version
          - Tollgate-Max-Wait
          - Origin
          - Access-Control-Request-Method
          - Traceparent
          #key_header - X-Api-Key
        # Traefik removes the client's headers that match, and then copies the gate's.
        authResponseHeadersRegex: "(?i)^tollgate|^ratelimit(-policy)?$"
    # These are the steps of the plugin in plugins-local/.
    prepare: {plugin: {tollgate: {step: prepare}}}
    # For this long after a gate has answered at a version, other gates are asked for it too. By then each has it or has lost its
    # lease. And if the cluster was made anew, with lower versions, no call waits for the old ones for longer than this.
    present-version: {plugin: {tollgate: {step: present-version, limit: 5s}}}
    # Many callers send all of a body before they read. After a refusal, it is read and dropped for this long, so that they get no reset.
    linger: {plugin: {tollgate: {step: linger, limit: 10s}}}
    find-empty-body: {plugin: {tollgate: {step: find-empty-body}}}
    no-body: {plugin: {tollgate: {step: no-body}}}
    tell-the-client:
      plugin:
        tollgate:
          step: tell
          headers: [Tollgate-Decision, Tollgate-Version, Tollgate-Window, RateLimit, RateLimit-Policy]
          #settle passTicket: true
    hide-cost: # the API's word on it is not for the client
      headers:
        customResponseHeaders: {Tollgate-Cost: "", Tollgate-Ticket: ""}
    # The API gets no header whose whole name matches one of these. Some servers read _, . and every other sign as -.
    withhold:
      plugin:
        tollgate:
          step: withhold
          headers:
            # It has no use for the secret.
            - authorization
            #key_header - x.api.key
            # It should believe none of these. Traefik sets X-Forwarded-For, -Host, -Port and -Proto, and X-Real-Ip.
            - forwarded|(x|true).client.ip|x.forwarded.(protocol|scheme|ssl)
            - x[^-]forwarded.*|x-forwarded[^-].*|x[^-]real.ip|x-real[^-]ip
            # Some frameworks let these change the method or the path after the decision.
            - x.http.method.*|x.method.override|x.original.ur[il]|x.rewrite.url|x.forwarded.(method|uri|prefix)|script.name|path.info
            # Traefik says "100 Continue" itself. The API's would have it drop the plugin's headers.
            - expect
    # Any upgrade but to WebSocket could carry more calls past the gate, unseen.
    no-upgrade:
      headers:
        customRequestHeaders: {Upgrade: "", HTTP2-Settings: ""}
    only-websocket:
      headers:
        customRequestHeaders: {Upgrade: websocket, HTTP2-Settings: ""}
    no-cookies: # a gate takes 16 KiB of headers
      headers:
        customRequestHeaders: {Cookie: ""}
    sessions-path:
      replacePath: {path: /v1/sessions}
    # Traefik may pick the same gate again, so it pauses for long enough that a health check can drop that one.
    # Repeating a POST is safe: a session whose token nobody got just expires.
    next-gate:
      retry: {attempts: 10, initialInterval: 20ms, timeout: 13s, status: ["502-504"], retryNonIdempotentMethod: true, maxRequestBodyBytes: 4096}

  serversTransports:
    gates:
      forwardingTimeouts: {dialTimeout: 1s, responseHeaderTimeout: 6s} # a gate waits 5 s for a session to be saved
    # If a connection that was used before ends with no answer, Traefik may send the call again, though the API may have
    # done the work. So it keeps none. See "Each call once" in docs/proxies.md.
    api:
      maxIdleConnsPerHost: -1

  services:
    nobody:
      loadBalancer: {servers: []}
    # Gates that are not ready are asked only when there is no other, so that a client hears their reason.
    gates:
      failover: {service: ready-gates, fallback: all-gates}
    ready-gates:
      loadBalancer:
        serversTransport: gates
        passHostHeader: false
        healthCheck: {path: /readyz, interval: 100ms, timeout: 1s}
        servers: &gates # repeat the next line for each gate of the region; a name is looked up for each new connection
          - url: http://127.0.0.1:7480
    all-gates:
      loadBalancer:
        serversTransport: gates
        passHostHeader: false
        servers: *gates
    api:
      loadBalancer:
        serversTransport: api
        servers: [{url: "http://127.0.0.1:9000"}]
    api-grpc:
      loadBalancer:
        servers: [{url: "h2c://127.0.0.1:9000"}]
