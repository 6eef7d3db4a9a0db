# Envoy's rate limit filter, asking Tollgate in place of envoyproxy/ratelimit: see docs/ratelimit.md.
# Change the addresses, the domain and the descriptors. It has not been run against Envoy itself.
static_resources:
  listeners:
    - name: public
      address:
        socket_address: {address: 127.0.0.1, port_value: 8080}
      filter_chains:
        - filters:
            - name: envoy.filters.network.http_connection_manager
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: public
                # The client's address is its socket's, whatever its headers say.
                use_remote_address: true
                route_config:
                  virtual_hosts:
                    - name: api
                      domains: ["*"]
                      routes:
                        - match: {prefix: /}
                          route: {cluster: api}
                      rate_limits:
                        - actions: [{generic_key: {descriptor_key: route, descriptor_value: search}}]
                        - actions: [{remote_address: {}}]
                http_filters:
                  - name: envoy.filters.http.ratelimit
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.ratelimit.v3.RateLimit
                      domain: edge
                      # By default Envoy lets a call through when the service gives an error, or no answer.
                      failure_mode_deny: true
                      status_on_error: {code: ServiceUnavailable}
                      # The default is 20 ms. A gate may wait 100 ms for its region's bank, and for up to a second with --wait-ms.
                      timeout: 1.5s
                      enable_x_ratelimit_headers: DRAFT_VERSION_03
                      rate_limit_service:
                        transport_api_version: V3
                        grpc_service:
                          envoy_grpc: {cluster_name: tollgate}
                  - name: envoy.filters.http.router
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router

  clusters:
    - name: tollgate
      type: STRICT_DNS
      dns_refresh_rate: 1s
      connect_timeout: 1s
      circuit_breakers:
        thresholds: [{max_requests: 100000, max_pending_requests: 100000}]
      # A gate that has lost its lease fails this, so Envoy turns to the others.
      health_checks:
        - grpc_health_check: {}
          interval: 0.1s
          no_traffic_interval: 0.1s
          timeout: 1s
          unhealthy_threshold: 1
          healthy_threshold: 1
      common_lb_config:
        healthy_panic_threshold: {value: 1}
      lb_policy: LEAST_REQUEST
      typed_extension_protocol_options:
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          explicit_http_config:
            http2_protocol_options:
              connection_keepalive: {interval: 1s, timeout: 2s}
      load_assignment:
        cluster_name: tollgate
        endpoints:
          - lb_endpoints:
              - endpoint: # a gate of this region; list as many as there are
                  address:
                    socket_address: {address: 127.0.0.1, port_value: 7481}
    - name: api
      type: STRICT_DNS
      connect_timeout: 1s
      load_assignment:
        cluster_name: api
        endpoints:
          - lb_endpoints:
              - endpoint:
                  address:
                    socket_address: {address: 127.0.0.1, port_value: 9000}
