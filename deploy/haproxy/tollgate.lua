-- Does for haproxy.cfg what SPOE cannot: it passes on refusals, tries one gate after another, carries requests for sessions, and settles.

-- The "listen" section of the gates, and the address that it binds.
local GATES, ADDRESS = "tollgate", "abns@tollgate"
local SPOE = "tollgate_spoe" -- the backend of their spoe listeners
local SETTLE = "POST /v1/settle"

-- How long a gate waits for a call that has no Tollgate-Max-Wait, and the most that one may ask for.
local USUAL_WAIT_MS, LONGEST_WAIT_MS = 5, 2000

-- A gate gets these of the client's headers, and those of ours that haproxy.cfg has left or set.
local FROM_CLIENT = { "authorization", "origin", "access-control-request-method", "traceparent", "tracestate" }

-- An allow leaves these headers of the gate's answer in variables.
local VARIABLES = {
  ["tollgate-tenant"] = "txn.tollgate.tenant",
  ["tollgate-key-id"] = "txn.tollgate.key_id",
  ["tollgate-scopes"] = "txn.tollgate.scopes",
  ["tollgate-session-id"] = "txn.tollgate.session_id",
  ["tollgate-ticket"] = "txn.tollgate.ticket",
  ["tollgate-version"] = "txn.tollgate.version",
  ["tollgate-window"] = "txn.tollgate.window",
  ["ratelimit"] = "txn.tollgate.ratelimit",
  ["ratelimit-policy"] = "txn.tollgate.ratelimit_policy",
}

local NO_ANSWER = {
  status = 502,
  headers = { ["content-type"] = "application/problem+json", ["access-control-allow-origin"] = "*" },
  body = '{"title":"Bad Gateway","status":502,"detail":"No gate answered."}',
}

local function is_up(txn, backend, name)
  local up = core.backends[backend].servers[name] and txn.f:srv_is_up(backend .. "/" .. name)
  return up == true or up == 1
end

-- Lists the gates in the order in which to try them: those that are ready first. Among those, the order is random.
-- SPOE has its own health check, which may be the first to find that a gate hangs.
local function gates_for(txn)
  local tried_spoe, gates = txn:get_var("txn.tollgate_spoe_began"), {}
  for name in pairs(core.backends[GATES].servers) do
    local rank = txn.f:rand()
    if not is_up(txn, GATES, name) then
      rank = rank + (2 << 32)
    elseif tried_spoe and not is_up(txn, SPOE, name) then
      rank = rank + (1 << 32)
    end
    gates[#gates + 1] = { name = name, rank = rank }
  end
  table.sort(gates, function(a, b) return a.rank < b.rank end)
  return gates
end

-- This is the clock that haproxy.cfg reads. core.now() falls behind it at each stall.
local function now_ms(txn) return txn.f:date(0, "ms") end

-- Notes the time that a gate took to say 503. That of a gate that gave no answer does not count, since the next may need it.
-- One that lacks the version or the session has had all that was left, whatever the clock says.
local function note_wait(txn, began, headers)
  local reason = headers["tollgate-reason"]
  local waited_in_vain = reason == "version_ahead" or reason == "session_ahead"
  local took = waited_in_vain and LONGEST_WAIT_MS or math.max(0, now_ms(txn) - began)
  txn:set_var("txn.tollgate_waited", (txn:get_var("txn.tollgate_waited") or 0) + took)
end

-- Returns the line that gives a gate what is left of the client's Tollgate-Max-Wait. Once that is spent it is empty, and the
-- gate waits as it does for any call. A value that is repeated or is no number goes on as it came, to be refused.
local function wait_line(txn, values)
  local asked = not values[1] and values[0]:match("^%d+$") and math.min(tonumber(values[0]), LONGEST_WAIT_MS)
  if not asked or asked <= USUAL_WAIT_MS then
    return "tollgate-max-wait: " .. table.concat(values, "\r\ntollgate-max-wait: ", 0, #values) .. "\r\n"
  end
  local left = asked - (txn:get_var("txn.tollgate_waited") or 0)
  return left > USUAL_WAIT_MS and "tollgate-max-wait: " .. left .. "\r\n" or ""
end

local function parse_headers(lines)
  local headers = {}
  for header, value in lines:gmatch("([^:]+): ([^\r]*)\r\n") do
    headers[header:lower()] = value
  end
  return headers
end

-- Returns the refusal that came through SPOE, unless another gate or a newer version might give a better answer.
local function final_refusal(txn)
  local status = tonumber(txn:get_var("txn.tollgate.status") or "")
  if not status then return nil end
  local headers = parse_headers(txn:get_var("txn.tollgate.headers"))
  if status == 503 then
    note_wait(txn, txn:get_var("txn.tollgate_spoe_began"), headers)
    return nil
  end
  if headers["tollgate-reason"] == "version_lost" and txn:get_var("txn.tollgate_presented") then return nil end
  return { status = status, headers = headers, body = txn:get_var("txn.tollgate.body") or "" }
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
  local headers = parse_headers(head or "")
  -- Without a decision, it is HAProxy's own error or some other server's page. A gate's 405 has none either, nor has a settlement's 204.
  if headers["tollgate-decision"] or status == "405" or status == "204" and start_line == SETTLE then
    return { status = tonumber(status), headers = headers, body = body }
  end
end

-- Tries each gate once at most, until one gives an answer that is not 503. Also says whether any lacked the version.
local function ask(txn, start_line, lines, body)
  local from_client = txn.http:req_get_headers()
  local function copy(header)
    for _, value in pairs(from_client[header] or {}) do -- all of them, so that the gate refuses a repeated one
      lines[#lines + 1] = header .. ": " .. value
    end
  end
  for _, header in ipairs(FROM_CLIENT) do copy(header) end
  for header in pairs(from_client) do
    if header:find("^tollgate%-") and header ~= "tollgate-max-wait" then copy(header) end
  end
  copy(txn:get_var("txn.tollgate_key_header"))
  lines[#lines + 1] = "content-length: " .. #body
  local rest, last, some_gate_lags = table.concat(lines, "\r\n") .. "\r\n\r\n" .. body, nil, false
  for _, gate in ipairs(gates_for(txn)) do
    local waits, began = from_client["tollgate-max-wait"], now_ms(txn)
    local answer = ask_gate(gate.name, start_line, (waits and wait_line(txn, waits) or "") .. rest)
    if answer and answer.status == 503 then note_wait(txn, began, answer.headers) end
    last = answer or last
    if last and last.status ~= 503 then break end
    some_gate_lags = some_gate_lags or last and last.headers["tollgate-reason"] == "version_ahead"
  end
  return last, some_gate_lags
end

-- Returns the highest version that a gate has answered at, if one did so lately.
local function highest_version(txn)
  local heard = txn:get_var("proc.tollgate_heard")
  return heard and txn.f:date() - heard <= txn:get_var("proc.tollgate_version_lasts") and txn:get_var("proc.tollgate_highest")
end

-- Unless the client presents a version itself, this presents the highest, so that no client
-- sees a change undone because its next request went to another gate.
local function ask_at_highest(txn, start_line, own_lines, body)
  local from_client = txn.http:req_get_headers()
  local function ask_for(version, wait)
    local lines = { table.unpack(own_lines) }
    if version then lines[#lines + 1] = "tollgate-min-version: " .. version end
    if wait and not from_client["tollgate-max-wait"] then lines[#lines + 1] = "tollgate-max-wait: " .. wait end
    return ask(txn, start_line, lines, body)
  end
  local version = not from_client["tollgate-min-version"] and highest_version(txn)
  local answer, some_gate_lags = ask_for(version)
  local reason = answer and answer.headers["tollgate-reason"]
  if version and reason == "version_lost" then -- a restore lost it, and that answer has brought a higher one
    answer, some_gate_lags = ask_for(highest_version(txn))
  end
  if version and some_gate_lags and answer.status == 503 then -- the gates that had it are gone, and a healthy one soon will have it
    answer = ask_for(highest_version(txn), 2000)
  end
  return answer
end

local function check(txn)
  return ask_at_highest(txn, "GET /v1/check", {
    "x-forwarded-method: " .. txn.sf:method(),
    "x-forwarded-uri: " .. txn.sf:pathq(),
    "x-forwarded-host: " .. txn.sf:req_fhdr("host"),
    "x-forwarded-for: " .. txn.sf:src(),
  }, "")
end

-- Gives the client a gate's answer, and ends the call.
local function pass_on(txn, answer)
  local reply = txn:reply({ status = answer.status, body = answer.body })
  for header, value in pairs(answer.headers) do
    if header ~= "connection" and header ~= "content-length" then reply:add_header(header, value) end
  end
  txn:done(reply)
end

-- Ends a call that is not allowed. If pass_on left a body unread, HAProxy would close, and a caller that sends all
-- before it reads would get a broken pipe. So those calls go to the service below. A caller that waits for
-- "100 Continue" does not, since HAProxy would send that first. HTTP/2 can end a call early by itself.
local function refuse(txn, answer)
  local headers = txn.http:req_get_headers()
  local has_body = headers["transfer-encoding"] or headers["content-length"] and headers["content-length"][0] ~= "0"
  if has_body and not headers["expect"] and txn.sf:req_ver():sub(1, 1) == "1" then
    txn:set_priv(answer)
    txn:set_var("txn.tollgate_linger", true)
  else
    pass_on(txn, answer)
  end
end

-- Answers at once, and then drops the body as it comes.
core.register_service("tollgate_linger", "http", function(applet)
  local answer = applet:get_priv()
  applet:set_status(answer.status)
  for header, value in pairs(answer.headers) do
    if header ~= "connection" and header ~= "content-length" then applet:add_header(header, value) end
  end
  applet:add_header("content-length", #answer.body)
  applet:start_response()
  applet:send(answer.body)
  repeat until #applet:receive(16384) == 0
end)

core.register_action("tollgate_check", { "http-req" }, function(txn)
  txn:unset_var("txn.tollgate.version") -- that of a refusal, which may not be the last word
  local answer = final_refusal(txn) or check(txn)
  if answer and answer.status == 200 and answer.headers["tollgate-decision"] == "allow" then
    for header, variable in pairs(VARIABLES) do
      if answer.headers[header] then txn:set_var(variable, answer.headers[header]) end
    end
    txn:set_var("txn.tollgate.decision", "allow")
  else
    refuse(txn, answer or NO_ANSWER)
  end
end)

-- Repeating a POST at another gate is safe: a session whose token nobody got just expires.
core.register_action("tollgate_sessions", { "http-req" }, function(txn)
  pass_on(txn, ask_at_highest(txn, txn.sf:method() .. " /v1/sessions", { "x-forwarded-for: " .. txn.sf:src() }, txn.sf:req_body()) or NO_ANSWER)
end)

-- A call takes a second connection, and for a moment a third, while the one that it had before is closing.
core.register_fetches("tollgate_most_clients", function() return core.get_info().Maxconn * 2 // 5 end)

-- HAProxy 2.6 cannot remove a request's trailers, so this ends a call that has any, before the API gets them or the end of the body.
local Trailers = { id = "Tollgate's filter of trailers", flags = filter.FLT_CFG_FL_HTX }
Trailers.__index = Trailers

function Trailers:new() return setmetatable({}, Trailers) end

function Trailers:http_headers(_, message)
  if not message:is_resp() then filter.register_data_filter(self, message.channel) end
end

-- The input counts trailers, and one byte for their end. The body counts neither. Only an error makes HAProxy answer 400 from here.
function Trailers:http_payload(_, message)
  if message:input() > #(message:body() or "") + 1 then error("refused a call that has trailers") end
end

core.register_filter("tollgate_trailers", Trailers, function(class) return class end)

-- Asks the gates in turn until one takes a settlement or refuses it for good, for about a minute.
local function settle(gates, lines)
  for round = 1, 65 do
    for _, gate in ipairs(gates) do
      local answer = ask_gate(gate.name, SETTLE, lines .. "content-length: 0\r\n\r\n")
      if answer and answer.status ~= 503 then
        if answer.status ~= 204 then core.Warning("a gate refused a settlement: " .. answer.body) end
        return
      end
    end
    core.msleep(math.min(10 << math.min(round, 7), 1000))
  end
  core.Warning("no gate took a settlement, so its estimate stands")
end

-- Only a filter hears of a call's end, however that comes. It leaves the settlement to a task, so the client never waits for it.
local Settle = { id = "Tollgate's filter that settles", flags = filter.FLT_CFG_FL_HTX }
Settle.__index = Settle

function Settle:new() return setmetatable({ open = {} }, Settle) end

-- The channel of the answer may start twice, or never.
function Settle:start_analyze(_, channel) self.open[channel:is_resp()] = true end

-- Unless a filter asks for a WebSocket's data, HAProxy is done with it at the handshake.
function Settle:http_headers(txn, message)
  if message:is_resp() and txn.f:status() == 101 then filter.register_data_filter(self, message.channel) end
end

function Settle:end_analyze(txn, channel)
  self.open[channel:is_resp()] = nil
  local ticket, status, cost = txn:get_var("txn.tollgate.ticket"), txn:get_var("txn.tollgate_ended"), txn:get_var("txn.tollgate_cost")
  if not ticket or next(self.open) ~= nil then return end
  local lines, gates = "tollgate-ticket: " .. ticket .. "\r\n", gates_for(txn)
  if status then lines = lines .. "tollgate-status: " .. status .. "\r\n" end
  if cost then lines = lines .. "tollgate-cost: " .. cost .. "\r\n" end
  core.register_task(function() settle(gates, lines) end)
end

core.register_filter("tollgate_settle", Settle, function(class) return class end)
