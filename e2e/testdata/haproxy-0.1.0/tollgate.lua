-- Asks a gate about each call, for haproxy.cfg. HAProxy has no such step of its own.

-- The "listen" section of the gates, and the address that it binds.
local GATES, ADDRESS = "tollgate", "abns@tollgate"

-- A gate gets these of the client's headers and no others, so a client cannot supply facts.
local FROM_CLIENT = {
  "authorization", "tollgate-session", "tollgate-min-version", "tollgate-max-wait",
  "origin", "access-control-request-method", "traceparent", "tracestate",
}

-- An allow leaves these headers of the gate's answer in variables.
local VARIABLES = {
  ["tollgate-tenant"] = "txn.tollgate_tenant",
  ["tollgate-key-id"] = "txn.tollgate_key_id",
  ["tollgate-scopes"] = "txn.tollgate_scopes",
  ["tollgate-session-id"] = "txn.tollgate_session_id",
  ["tollgate-version"] = "txn.tollgate_version",
  ["tollgate-window"] = "txn.tollgate_window",
  ["ratelimit"] = "txn.tollgate_ratelimit",
  ["ratelimit-policy"] = "txn.tollgate_ratelimit_policy",
}

-- Lists the gates in the order in which to try them: those that are ready first. Among those, the order
-- is random, or with affinity the same for every call of a shard (by rendezvous hashing).
local function gates_for(txn)
  local shard, gates = txn:get_var("txn.tollgate_shard"), {}
  for name, server in pairs(core.backends[GATES].servers) do
    local rank = shard and txn.c:xxh32(shard .. name) or txn.f:rand()
    local ready = txn.f:srv_is_up(GATES .. "/" .. name)
    gates[#gates + 1] = { name = name, rank = rank + ((ready == true or ready == 1) and 0 or 1 << 32) }
  end
  table.sort(gates, function(a, b) return a.rank < b.rank end)
  return gates
end

-- Returns one gate's answer, or nil if it gave none.
local function ask_gate(name, start_line, rest)
  local socket = core.tcp()
  socket:settimeout(10) -- longer than the timeouts in haproxy.cfg, which are the ones that count
  local text = socket:connect(ADDRESS)
    and socket:send(start_line .. " HTTP/1.1\r\nhost: " .. name .. "\r\nconnection: close\r\n" .. rest)
    and socket:receive("*a")
  socket:close()
  local status, head, body = (text or ""):match("^HTTP/1%.1 (%d+)[^\r]*\r\n(.-\r\n)\r\n(.*)$")
  local headers = {}
  for header, value in (head or ""):gmatch("([^:]+): ([^\r]*)\r\n") do
    headers[header:lower()] = value
  end
  -- Without a decision, it is HAProxy's own error or some other server's page. A gate's 405 has none either.
  if headers["tollgate-decision"] or status == "405" then
    return { status = tonumber(status), headers = headers, body = body }
  end
end

-- Tries each gate once at most, until one gives an answer that is not 503.
local function ask(txn, start_line, lines, body)
  local from_client = txn.http:req_get_headers()
  local function copy(header)
    for _, value in pairs(from_client[header] or {}) do -- all of them, so that the gate refuses a repeated one
      lines[#lines + 1] = header .. ": " .. value
    end
  end
  for _, header in ipairs(FROM_CLIENT) do copy(header) end
  copy(txn:get_var("txn.tollgate_key_header"))
  lines[#lines + 1] = "content-length: " .. #body
  local rest, last = table.concat(lines, "\r\n") .. "\r\n\r\n" .. body, nil
  for _, gate in ipairs(gates_for(txn)) do
    last = ask_gate(gate.name, start_line, rest) or last
    if last and last.status ~= 503 then break end
  end
  return last
end

-- Gives the client a gate's answer, and ends the call.
local function pass_on(txn, answer)
  local reply = txn:reply({ status = answer.status, body = answer.body })
  for header, value in pairs(answer.headers) do
    if header ~= "connection" and header ~= "content-length" then reply:add_header(header, value) end
  end
  txn:done(reply)
end

core.register_action("tollgate_check", { "http-req" }, function(txn)
  local answer = ask(txn, "GET /v1/check", {
    "x-forwarded-method: " .. txn.sf:method(),
    "x-forwarded-uri: " .. txn.sf:pathq(),
    "x-forwarded-host: " .. txn.sf:req_fhdr("host"),
    "x-forwarded-for: " .. txn.sf:src(),
  }, "")
  if answer and answer.status == 200 and answer.headers["tollgate-decision"] == "allow" then
    for header, variable in pairs(VARIABLES) do
      if answer.headers[header] then txn:set_var(variable, answer.headers[header]) end
    end
    txn:set_var("txn.tollgate_decision", "allow")
  elseif answer then
    pass_on(txn, answer)
  end
end)

-- Repeating a POST at another gate is safe: a session whose token nobody got just expires.
core.register_action("tollgate_sessions", { "http-req" }, function(txn)
  pass_on(txn, ask(txn, txn.sf:method() .. " /v1/sessions", {}, txn.sf:req_body()) or {
    status = 502,
    headers = { ["content-type"] = "application/problem+json" },
    body = '{"title":"Bad Gateway","status":502,"detail":"No gate answered."}',
  })
end)

-- HAProxy 2.6 cannot remove a request's trailers, so this ends a call that has any, before the API gets them or the end of the body.
local Trailers = { id = "Tollgate's filter of trailers", flags = filter.FLT_CFG_FL_HTX }
Trailers.__index = Trailers

function Trailers:new() return setmetatable({}, Trailers) end

-- A body whose length is given reaches the API with no trailers, so only the others are watched.
function Trailers:http_headers(txn, message)
  if message:is_resp() then return end
  local headers = message:get_headers()
  if headers["transfer-encoding"] or not headers["content-length"] and txn.sf:req_ver():sub(1, 1) ~= "1" then
    filter.register_data_filter(self, message.channel)
  end
end

function Trailers:http_payload(txn, message)
  -- The input counts trailers, and one byte for their end. The body counts neither. Only an error makes HAProxy answer 400 from here.
  if message:input() > #(message:body() or "") + 1 then error("refused a call that has trailers") end
end

core.register_filter("tollgate_trailers", Trailers, function(class) return class end)
