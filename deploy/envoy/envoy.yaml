# Tollgate in front of an API, with Envoy's ext_authz filter. Change the
# addresses. It has not been run against Envoy itself: see docs/proxies.md.
# If the gates have key_header set, remove "#key_header " from the start of each line that has it.
# That lets callers send the key in a header such as X-Api-Key, a gain that was not measured. It is off because the
# gates' setting is, and the header's name is your API's own. See journal/decisions/off-by-default.md and docs/proxies.md.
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
                # Envoy obeys x-envoy-retry-on and the like from an internal client, and before 1.33 took every
                # private address for one. No client has this address.
                internal_address_config:
                  cidr_ranges: [{address_prefix: 0.0.0.0, prefix_len: 32}]
                # The gate and the API get the path as it came, and the gate refuses an ambiguous one.
                normalize_path: false
                path_with_escaped_slashes_action: KEEP_UNCHANGED
                # A gate with trust_facts settles each call that has a ticket, from its entry in this log.
                access_log:
                  - name: envoy.access_loggers.http_grpc
                    filter:
                      metadata_filter:
                        matcher: {filter: envoy.filters.http.ext_authz, path: [{key: ticket}], value: {present_match: true}}
                        match_if_key_not_found: false
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.access_loggers.grpc.v3.HttpGrpcAccessLogConfig
                      common_config:
                        log_name: tollgate
                        transport_api_version: V3
                        grpc_service: {envoy_grpc: {cluster_name: tollgate}}
                        buffer_flush_interval: 0.005s # the default of 1 s would keep a call's place for that long
                route_config:
                  virtual_hosts:
                    - name: api
                      domains: ["*"]
                      routes:
                        # A CORS preflight may pass with no key, so it may have no body. One that has gets 413.
                        - match:
                            prefix: /
                            headers:
                              - {name: ":method", string_match: {exact: OPTIONS}}
                              - {name: access-control-request-method, present_match: true}
                          route: {cluster: api}
                          typed_per_filter_config:
                            envoy.filters.http.ext_authz:
                              "@type": type.googleapis.com/envoy.extensions.filters.http.ext_authz.v3.ExtAuthzPerRoute
                              check_settings: {with_request_body: {max_request_bytes: 1}}
                        # Any upgrade but to WebSocket could carry more calls past the gate, unseen. Envoy refuses those.
                        - match:
                            prefix: /
                            headers: [{name: ":method", string_match: {exact: GET}}, {name: upgrade, present_match: true}]
                          route: {cluster: api, timeout: 0s, upgrade_configs: [{upgrade_type: websocket}]}
                        - match: {prefix: /, grpc: {}}
                          route: {cluster: api_grpc, timeout: 0s}
                        # The default timeout would cut any answer off after 15 s. One that is silent for 5 minutes still ends.
                        - match: {prefix: /}
                          route: {cluster: api, timeout: 0s}
                      request_headers_to_add:
                        - header: {key: x-forwarded-for, value: "%DOWNSTREAM_REMOTE_ADDRESS_WITHOUT_PORT%"}
                          append_action: OVERWRITE_IF_EXISTS_OR_ADD
                      request_headers_to_remove:
                        # The API has no use for the secrets.
                        - authorization
                        - tollgate-session
                        #key_header - x-api-key
                        # It should believe none of these. Envoy sets x-forwarded-proto.
                        - tollgate-cost
                        - tollgate-amount
                        - forwarded
                        - x-real-ip
                        - x-client-ip
                        - true-client-ip
                        - x-forwarded-port
                        - x-forwarded-protocol
                        - x-forwarded-scheme
                        - x-forwarded-ssl
                        # Some frameworks let these change the method, the host or the path after the decision.
                        - x-http-method-override
                        - x-http-method
                        - x-method-override
                        - x-original-url
                        - x-original-uri
                        - x-rewrite-url
                        - x-forwarded-method
                        - x-forwarded-uri
                        - x-forwarded-prefix
                        - x-forwarded-server
                        - x-forwarded-host
                http_filters:
                  - name: envoy.filters.http.ext_authz
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.ext_authz.v3.ExtAuthz
                      transport_api_version: V3
                      grpc_service:
                        envoy_grpc:
                          cluster_name: tollgate
                        # A check that was on its way to a gate that died goes to another. Under envoy_grpc, this would be ignored.
                        retry_policy:
                          retry_on: connect-failure,reset,refused-stream,unavailable,resource-exhausted
                          num_retries: 5
                          retry_back_off: {base_interval: 0.025s}
                          retry_host_predicate:
                            - name: envoy.retry_host_predicates.previous_hosts
                              typed_config:
                                "@type": type.googleapis.com/envoy.extensions.retry.host.previous_hosts.v3.PreviousHostsPredicate
                          host_selection_retry_max_attempts: 5
                        timeout: 7s # for all tries together
                      # With true, calls would go on when no gate answers, a gain that was not measured. It is off
                      # because they would go on unchecked, even with revoked keys. Turn it on only if you would
                      # rather serve those than refuse good calls. See journal/decisions/off-by-default.md, and
                      # journal/decisions/full-port.md for a case in which a flood would have let calls through.
                      failure_mode_allow: false
                      status_on_error: {code: BadGateway}
                      # The gate gets these headers and no others, so a client cannot supply facts.
                      allowed_headers:
                        patterns:
                          - exact: authorization
                          - exact: tollgate-session
                          - exact: tollgate-min-version
                          - exact: tollgate-max-wait
                          - exact: traceparent
                          - exact: origin
                          - exact: access-control-request-method
                          # This is the key's header, with any sign for each hyphen, so that the gate has its other spellings removed.
                          #key_header - safe_regex: {regex: 'x[^0-9a-z]api[^0-9a-z]key'}
                      # Repeated headers stay apart, so that the gate can refuse them.
                      encode_raw_headers: true
                  # Envoy's own settings remove headers only by name, and some servers read _, . and every other sign as -. Trailers
                  # come after the decision, and an API that merges them with the headers could be told a false tenant.
                  - name: envoy.filters.http.lua
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.lua.v3.Lua
                      default_source_code:
                        inline_string: |
                          -- The gate or Envoy has set or removed these.
                          local vouched = {
                            ["tollgate-tenant"] = true, ["tollgate-session-id"] = true, ["tollgate-key-id"] = true, ["tollgate-scopes"] = true,
                            ["x-forwarded-for"] = true, ["x-forwarded-proto"] = true,
                          }
                          -- The API should believe no other of these. Some frameworks let the last ones change the method or the path.
                          local reserved = {
                            "^tollgate", "^x%Wforwarded%W", "^forwarded$", "^x%Wreal%Wip$", "^x%Wclient%Wip$", "^true%Wclient%Wip$",
                            "^x%Whttp%Wmethod", "^x%Wmethod%Woverride$", "^x%Woriginal%Wur[il]$", "^x%Wrewrite%Wurl$", "^script%Wname$", "^path%Winfo$",
                          }

                          local function is_forged(name)
                            for _, pattern in ipairs(reserved) do
                              if name:find(pattern) then return not vouched[name] end
                            end
                          end

                          local function remove(fields, is_unwanted)
                            local names = {} -- Envoy allows no change during a loop
                            for name in pairs(fields) do names[#names + 1] = name end
                            for _, name in ipairs(names) do
                              if is_unwanted(name) then fields:remove(name) end
                            end
                          end

                          function envoy_on_request(call)
                            remove(call:headers(), is_forged)
                            local trailers = call:trailers() -- the call goes on meanwhile
                            if trailers then remove(trailers, function() return true end) end
                          end

                          -- The API's word on the cost is for the access log, and not for the client.
                          local function take_cost(answer, fields, key)
                            local cost = fields:get("tollgate-cost")
                            if cost then answer:streamInfo():dynamicMetadata():set("tollgate", key, cost) end
                            fields:remove("tollgate-cost")
                            fields:remove("tollgate-ticket")
                          end

                          function envoy_on_response(answer)
                            take_cost(answer, answer:headers(), "cost")
                            local trailers = answer:trailers() -- the answer goes on meanwhile
                            if trailers then take_cost(answer, trailers, "trailing_cost") end
                          end
                  - name: envoy.filters.http.router
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router

  clusters:
    - name: tollgate
      # A gate may be listed by its address or by a name, which Envoy follows. A name may stand for several gates.
      type: STRICT_DNS
      dns_refresh_rate: 1s
      connect_timeout: 1s
      # The defaults are 1,024 checks and 3 retries at once. Each gate may hold 1,000 checks that wait,
      # and all the checks of a gate that dies are retried together.
      circuit_breakers:
        thresholds: [{max_requests: 100000, max_pending_requests: 100000, max_retries: 100000}]
      # A gate reports NOT_SERVING 300 ms before its lease runs out, and while it drains.
      health_checks:
        - grpc_health_check: {}
          interval: 0.1s
          no_traffic_interval: 0.1s
          timeout: 1s
          unhealthy_threshold: 1
          healthy_threshold: 1
      # Use the unhealthy gates only when there is no other, so that a client hears their reason.
      common_lb_config:
        healthy_panic_threshold: {value: 1}
      lb_policy: LEAST_REQUEST
      typed_extension_protocol_options:
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          explicit_http_config:
            http2_protocol_options:
              # Gives up on a gate that hangs, so that its checks are tried elsewhere.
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
    - name: api_grpc
      type: STRICT_DNS
      connect_timeout: 1s
      typed_extension_protocol_options:
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          explicit_http_config: {http2_protocol_options: {}}
      load_assignment:
        cluster_name: api_grpc
        endpoints:
          - lb_endpoints:
              - endpoint:
                  address:
                    socket_address: {address: 127.0.0.1, port_value: 9000}
