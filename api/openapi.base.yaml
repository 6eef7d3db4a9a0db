# The part of openapi.yaml that is written by hand: a gate's HTTP port, and the admin API's errors.
# `make generate` adds the admin API's methods and messages from the .proto files.
openapi: 3.0.3
info:
  title: Tollgate
  version: v1
  description: |
    Gates serve checks and sessions. Keepers serve the admin API, which is a Connect service: each method is a POST of JSON.

    In the admin API, 64-bit numbers are strings, and an answer leaves out a field that is zero or empty. A Change has exactly one of its fields.
    A keeper refuses a field that it does not know. Import and Backup are streams, so they need gRPC or Connect, and are not here.
servers:
  - url: "{keeper}"
    variables:
      keeper: {default: "http://127.0.0.1:7401", description: Any keeper's admin address.}
security:
  - adminToken: []
tags:
  - {name: gate, description: "Checks and sessions. See docs/checks.md."}
  - {name: admin, description: "Changes, lists and the cluster. See docs/api.md."}
paths:
  /v1/check:
    servers: &gates
      - url: "{gate}"
        variables:
          gate: {default: "http://127.0.0.1:7480", description: A gate's http address.}
    get:
      operationId: Check
      tags: [gate]
      summary: Check
      description: Decides one API call. Any other method does the same. A header Tollgate-Attr-NAME is one more fact for rules.
      security: [{apiKey: []}, {jwt: []}, {apiKeyAsUser: []}, {}] # with none, the call is the anonymous tenant's
      parameters:
        - {name: X-Forwarded-Method, in: header, required: true, schema: {type: string}, description: The call's method.}
        - {name: X-Forwarded-Uri, in: header, required: true, schema: {type: string}, description: "Its path and query, undecoded."}
        - {name: X-Forwarded-For, in: header, required: true, schema: {type: string}, description: "Its address. Of a list, the last counts that is not a trusted proxy."}
        - {name: X-Forwarded-Host, in: header, schema: {type: string}, description: Its host.}
        - {name: Tollgate-Session, in: header, schema: {type: string}, description: A session's token.}
        - {name: Tollgate-Cost, in: header, schema: {type: string, example: "3, tokens=1200"}, description: "What the call spends of limits with costFromCall, if the gate has trust_facts: a number from 1 to 2147483647, items for up to 8 meters, or both."}
        - {name: Tollgate-Amount, in: header, schema: {type: integer, format: int64}, description: "A fact for rules, if the gate has trust_facts."}
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/MaxWait"
      responses:
        "200":
          description: The call is allowed.
          headers:
            Tollgate-Decision: {$ref: "#/components/headers/Decision"}
            Tollgate-Version: {$ref: "#/components/headers/Version"}
            Tollgate-Tenant: {schema: {type: string}, description: Only a CORS preflight has none.}
            Tollgate-Session-Id: {schema: {type: string}}
            Tollgate-Key-Id: {schema: {type: string}, description: "If the gate has tell_key. For a JWT it is ISSUER-ID/SUB, and an anonymous call has none."}
            Tollgate-Scopes: {schema: {type: string}, description: "If the gate has tell_key. Each is percent-encoded, and they are joined by spaces."}
            Tollgate-Address: {schema: {type: string}, description: "If the gate has trusted_proxies, and X-Forwarded-For is a list: the address that was judged."}
            Tollgate-Ticket: {schema: {type: string}, description: "If the call is to be settled. Keep it from the caller."}
            Tollgate-Window: {schema: {type: string}, description: "NAME=START for each limit that was charged, joined by commas."}
            RateLimit: {$ref: "#/components/headers/RateLimit"}
            RateLimit-Policy: {$ref: "#/components/headers/RateLimit"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Denied"}
        "403": {$ref: "#/components/responses/Denied"}
        "429": {$ref: "#/components/responses/Limited"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/settle:
    servers: *gates
    post:
      operationId: Settle
      tags: [gate]
      summary: Settle
      description: Says how an allowed call ended, at any gate of its region that has trust_facts. Only a ticket's first settlement counts. Give one in the headers, or a list in the body.
      security: []
      parameters:
        - {name: Tollgate-Ticket, in: header, schema: {type: string}, description: That of the call's allow.}
        - {name: Tollgate-Cost, in: header, schema: {type: string, example: "tokens=1200, cents=0"}, description: "What the call really cost, as in a check, except that a number may be 0. Without it the estimates stand."}
        - {name: Tollgate-Status, in: header, schema: {type: integer, minimum: 100, maximum: 599}, description: The status of the call's answer.}
      requestBody:
        description: At most 16 KiB. It is read only if there are none of those headers.
        content:
          application/json:
            schema:
              type: array
              minItems: 1
              items:
                type: object
                required: [ticket]
                properties:
                  ticket: {type: string}
                  cost: {type: string}
                  status: {type: integer}
      responses:
        "200":
          description: For each settlement of a list in order, the status that it would have had by itself.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [status]
                  properties:
                    status: {type: integer, enum: [204, 400, 410, 503]}
                    reason: {$ref: "#/components/schemas/Reason"}
                    detail: {type: string}
        "204": {description: "The ticket is settled, now or before."}
        "400": {$ref: "#/components/responses/BadRequest"}
        "410":
          description: The ticket is over an hour old.
          headers:
            Tollgate-Decision: {$ref: "#/components/headers/Decision"}
            Tollgate-Reason: {$ref: "#/components/headers/Reason"}
          content:
            application/problem+json:
              schema: {$ref: "#/components/schemas/Problem"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/sessions:
    servers: *gates
    post:
      operationId: StartSession
      tags: [gate]
      summary: StartSession
      description: Starts a session, which every region honours. It runs no rule and spends no quota.
      security: &keys [{apiKey: []}, {jwt: []}, {apiKeyAsUser: []}]
      parameters:
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/MaxWait"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                ttl_seconds: {type: integer, minimum: 1, maximum: 2592000, default: 900}
      responses:
        "201":
          description: A majority of regions has saved the session.
          headers: &saved
            Tollgate-Decision: {$ref: "#/components/headers/Decision"}
            Tollgate-Version: {$ref: "#/components/headers/Version"}
            Tollgate-Tenant: {schema: {type: string}}
            Tollgate-Session-Id: {schema: {type: string}}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/StartedSession"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Denied"}
        "403": {$ref: "#/components/responses/Denied"}
        "429": {$ref: "#/components/responses/Limited"}
        "503": {$ref: "#/components/responses/Retry"}
    delete:
      operationId: EndSession
      tags: [gate]
      summary: EndSession
      security: *keys
      parameters:
        - {name: Tollgate-Session, in: header, required: true, schema: {type: string}, description: The session's token.}
        - $ref: "#/components/parameters/MinVersion"
        - $ref: "#/components/parameters/MaxWait"
      responses:
        "204": {description: A majority of regions has saved its end., headers: *saved}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Denied"}
        "403": {$ref: "#/components/responses/Denied"}
        "429": {$ref: "#/components/responses/Limited"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/credentials:
    servers: *gates
    post:
      operationId: VerifyCredentials
      tags: [gate]
      summary: Verify credentials
      description: Says whether the credentials of calls that are open still work. It runs no rule, and spends and counts nothing.
      security: []
      requestBody:
        description: At most 16 KiB.
        required: true
        content:
          application/json:
            schema:
              type: array
              minItems: 1
              items:
                type: object
                required: [authorization]
                properties:
                  authorization: {type: string, description: As in the header.}
                  session: {type: string, description: "The token of the call's session, if it has one."}
                  min_version: {type: string, description: The version that allowed the call.}
      responses:
        "200":
          description: For each credential in order, `allowed` or the reason that a check would give. But it is `key_expired` just if an expiry, of the key or of the session, is all that is wrong.
          content:
            application/json:
              schema: {type: array, items: {type: string}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "503": {$ref: "#/components/responses/Retry"}
  /v1/owners:
    servers: *gates
    get:
      operationId: Owners
      tags: [gate]
      summary: Owners
      description: Says which gate of this region has the quota of each shard of tenants. A region of under nine gates has no owners.
      security: []
      responses:
        "200":
          description: The region's owners.
          content:
            application/json:
              schema:
                type: object
                required: [edition, self, owners, shards]
                properties:
                  edition: {type: string, description: Gates that give the same edition have the same owners.}
                  self: {type: integer, description: "The number of the gate that answers, or 0 if it is no owner."}
                  owners: {type: array, items: {type: object, properties: {number: {type: integer}, gate: {type: string}}}}
                  shards: {type: array, items: {type: integer}, description: "The number of the owner of each of the 1,024 shards."}
  /readyz:
    servers: *gates
    get:
      operationId: Ready
      tags: [gate]
      summary: Ready
      description: Says whether to send this gate calls. A keeper serves it too.
      security: []
      responses:
        "200": {description: The gate holds a lease., content: {text/plain: {schema: {type: string}}}}
        "503": {description: "It is starting, stale or stopping.", content: {text/plain: {schema: {type: string}}}}
components:
  securitySchemes:
    adminToken: {type: http, scheme: bearer, description: "An admin token, or an ID token of the provider in admin_oidc."}
    apiKey: {type: http, scheme: bearer, description: The caller's API key.}
    jwt: {type: http, scheme: bearer, bearerFormat: JWT, description: A token from one of the issuers. See docs/callers.md.}
    apiKeyAsUser: {type: http, scheme: basic, description: The same key as the user name. A password is ignored.}
  parameters:
    MinVersion:
      {name: Tollgate-Min-Version, in: header, schema: {type: string, pattern: "^[0-9]+$"}, description: A version token. The call is never decided on an older policy.}
    MaxWait:
      {name: Tollgate-Max-Wait, in: header, schema: {type: integer, minimum: 0}, description: "Milliseconds that the gate may wait for that version or session, up to 2,000."}
  headers:
    Decision: {required: true, schema: {$ref: "#/components/schemas/Decision"}}
    Reason: {required: true, schema: {$ref: "#/components/schemas/Reason"}}
    Version: {required: true, schema: {type: string, pattern: "^[0-9]+$"}, description: "The version of the policy that decided, which is also a token."}
    DecisionId: {required: true, schema: {type: string}, description: The method Why explains it.}
    RetryAfter: {required: true, schema: {type: integer}, description: Seconds.}
    RetryAfterMs: {schema: {type: integer}, description: "With share_empty: the milliseconds after which units should have come."}
    RateLimit: {schema: {type: string}, description: "As in the IETF's draft, for a tenant with limits."}
  responses:
    BadRequest:
      description: The call is malformed.
      headers:
        Tollgate-Decision: {$ref: "#/components/headers/Decision"}
        Tollgate-Reason: {$ref: "#/components/headers/Reason"}
      content: &problem
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Denied:
      description: The key, the session or a rule refuses the call.
      headers:
        Tollgate-Decision: {$ref: "#/components/headers/Decision"}
        Tollgate-Reason: {$ref: "#/components/headers/Reason"}
        Tollgate-Version: {$ref: "#/components/headers/Version"}
        Tollgate-Decision-Id: {$ref: "#/components/headers/DecisionId"}
      content: *problem
    Limited:
      description: A limit refuses the call.
      headers:
        Tollgate-Decision: {$ref: "#/components/headers/Decision"}
        Tollgate-Reason: {$ref: "#/components/headers/Reason"}
        Tollgate-Version: {$ref: "#/components/headers/Version"}
        Tollgate-Decision-Id: {$ref: "#/components/headers/DecisionId"}
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
        Tollgate-Retry-After-Ms: {$ref: "#/components/headers/RetryAfterMs"}
        RateLimit: {$ref: "#/components/headers/RateLimit"}
        RateLimit-Policy: {$ref: "#/components/headers/RateLimit"}
      content: *problem
    Retry:
      description: This gate cannot decide now. Try another, or try again.
      headers:
        Tollgate-Decision: {$ref: "#/components/headers/Decision"}
        Tollgate-Reason: {$ref: "#/components/headers/Reason"}
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content: *problem
    AdminError:
      description: To a write, `unavailable` (503) means that the outcome is unknown, and any other code that nothing changed.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/AdminError"}
  schemas:
    Decision: {type: string, enum: [allow, deny, limit, retry]}
    Reason:
      type: string
      description: A later release may add reasons. Treat one that you do not know by its status.
      enum: [bad_request, key_unknown, key_revoked, key_expired, session_invalid, version_lost, rule, no_rule, tenant_suspended,
        limit_reached, share_empty, stale, version_ahead, session_ahead, quota_unavailable, overloaded, too_many_open, ticket_expired]
    Problem:
      type: object
      description: A refusal, as in RFC 9457.
      required: [type, title, status, decision, reason]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        decision: {$ref: "#/components/schemas/Decision"}
        reason: {$ref: "#/components/schemas/Reason"}
        decision_id: {type: string}
    StartedSession:
      type: object
      required: [id, token, version, expires_at]
      properties:
        id: {type: string}
        token: {type: string, description: "The secret to send as Tollgate-Session, with the key that started the session."}
        version: {type: string, pattern: "^[0-9]+$"}
        expires_at: {type: string, format: date-time}
    AdminError:
      type: object
      required: [code]
      properties:
        code:
          type: string
          enum: [canceled, unknown, invalid_argument, deadline_exceeded, not_found, already_exists, permission_denied, resource_exhausted,
            failed_precondition, aborted, out_of_range, unimplemented, internal, unavailable, data_loss, unauthenticated]
        message: {type: string}
