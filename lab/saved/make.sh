#!/bin/bash
# Runs a cluster of an earlier build, gives it some of everything, stops it, and saves what it leaves in clusters/NAME.tar.zst.
#
#   make.sh NAME PROGRAMS [LATER-PROGRAMS]
#
# PROGRAMS is a folder with that build's tollgate and tollgate-lab. NAME begins with the format in which the cluster ends.
# With LATER-PROGRAMS, the cluster is upgraded half way. If NAME ends in "keepers-first", the keepers go down while the gates
# still hold quota and usage. README.md lists the builds. The tests know what this script does, and need no old program.
set -euo pipefail
name=$1 format=${1%%-*} programs=$2 later=${3:-}
archive=$(cd "$(dirname "$0")" && pwd)/clusters/$name.tar.zst
lab=$(mktemp -d) out=$(mktemp -d) running= gatesInRegion=1
[ "$name" != 10 ] || gatesInRegion=2
trap 'down; rm -rf "$lab" "$out"' EXIT

ask() { jq -r "$1" "$lab/cluster.json"; }
up() {
	PATH=$1:$PATH
	rm -f "$lab/cluster.json"
	tollgate-lab up --dir "$lab" --gates $gatesInRegion >/dev/null &
	running=$!
	until [ -e "$lab/cluster.json" ]; do kill -0 $running; sleep 0.2; done
	regions=$(ask '.regions[].name')
	mapfile -t gates < <(ask '.regions[].gates[0].http')
	mapfile -t lastGates < <(ask '.regions[].gates[-1].http')
	TOLLGATE_ADMIN=$(ask '.regions[0].keepers[0].admin') TOLLGATE_TOKEN=$(ask .admin_token)
	export TOLLGATE_ADMIN TOLLGATE_TOKEN
}
down() { [ -z "$running" ] || { kill "$running" && wait "$running"; running=; }; }
fault() { tollgate-lab fault --dir "$lab" "$@"; }
every() { # VERB KIND
	local node asked=()
	for node in $(ask ".regions[].$2s[].name"); do fault "$1" "$node" & asked+=($!); done
	wait "${asked[@]}"
}
admin() {
	curl -sS --fail-with-body --retry 20 --retry-delay 5 "$TOLLGATE_ADMIN/tollgate.v1.AdminService/$1" \
		-H "Authorization: Bearer $TOLLGATE_TOKEN" -H 'Content-Type: application/json' -d "$2"
}
put() { admin Apply "{\"changes\": [$1]}" >&2; }
id() { printf %s "$1" | sha256sum | cut -c1-32; }
tenant() { put '{"putTenant": {"id": "'"$1"'", "allowByDefault": true'"${2:-}"'}}, {"putKey": {"id": "'"$(id "$1-key")"'", "tenant": "'"$1"'"}}'; }
limit() { put '{"putLimit": {"tenant": "'"$1"'", "name": "'"$2"'", "limit": '"$3"', '"$4"'}}'; }

# spend has a tenant's key allowed so many calls, over so many regions, and records every answer. Other arguments are for curl.
# The variables key, ip and first, which is the number of a region, may be set for it.
spend() {
	local allowed=0 i status gate
	for ((i = 0; allowed < $2; i++)); do
		((i < 20 * $2)) || { echo "$1 was allowed only $allowed of $2" >&2 && exit 1; }
		if ((i / $3 % 2)); then gate=${lastGates[${first:-0} + i % $3]}; else gate=${gates[${first:-0} + i % $3]}; fi
		status=$(curl -s -o /dev/null -w '%{http_code}' "$gate/v1/check" -H "Authorization: Bearer ${key:-$1-key}" \
			-H 'X-Forwarded-Method: GET' -H 'X-Forwarded-Uri: /' -H "X-Forwarded-For: ${ip:-192.0.2.1}" "${@:4}")
		echo "$1 $status" >>"$lab/calls"
		if [ "$status" = 200 ]; then allowed=$((allowed + 1)); else sleep 0.1; fi
	done
}
session() { curl -sf "${gates[0]}/v1/sessions" -H 'Authorization: Bearer large-key' -d '{"ttl_seconds": 86400}' | jq -r .token; }
base64url() { basenc --base64url -w0 | tr -d =; }
jwt() { # SUBJECT JTI [ISSUER TENANT]
	local claims now=$(($(date +%s) - 5))
	claims='{"iss": "https://'${3:-login}'.example", "aud": "api", "org": "'${4:-large}'", "sub": "'$1'", "jti": "'$2'", "iat": '$now', "exp": '$((now + 86400))'}'
	printf %s.%s "$(printf '{"alg": "EdDSA"}' | base64url)" "$(printf %s "$claims" | base64url)" >"$lab/signed"
	printf %s.%s "$(cat "$lab/signed")" "$(openssl pkeyutl -sign -rawin -inkey "$lab/signer.pem" -in "$lab/signed" | base64url)"
}

# The tests need the window of a quarter of an hour to stay open for some minutes after the stop.
while (($(date +%s) % 900 > 420)); do sleep 1; done
up "$programs"
day='"windowSeconds": 86400'
for t in large:100000 medium:1000 small:100 full:50 idle:1000 lowered:1000 deleted:100; do
	tenant "${t%:*}"
	limit "${t%:*}" daily "${t#*:}" "$day"
done
tenant brief
limit brief quarter 100 '"windowSeconds": 900'
tenant suspended
put '{"suspendTenant": {"id": "suspended"}}'
put '{"putKey": {"id": "'"$(id revoked-key)"'", "tenant": "large"}}, {"revokeKey": {"id": "'"$(id revoked-key)"'"}},
	{"putKey": {"id": "'"$(id expired-key)"'", "tenant": "small", "scopes": ["read", "write"], "expiresAt": "2020-01-01T00:00:00Z"}},
	{"putRule": {"tenant": "large", "id": "no-deletes", "cedar": "forbid (principal, action == Action::\"DELETE\", resource);"}},
	{"putRule": {"id": "no-traces", "cedar": "forbid (principal, action == Action::\"TRACE\", resource);"}}'
token=$(admin CreateToken '{"token": {"name": "reader", "role": "ROLE_READ"}}' | jq -r .secret)
if ((format >= 5)); then
	put '{"reserveScope": {"scope": "refunds"}}, {"putKey": {"id": "'"$(id rotated-key)"'", "tenant": "idle", "replaces": "'"$(id idle-key)"'"}}'
fi
if ((format >= 6)); then
	put '{"putPlan": {"id": "gold", "limits": [{"name": "monthly", "limit": 500, "calendarMonth": true}, {"name": "rate", "limit": 1000, "windowSeconds": 1}]}}'
	tenant planned ', "plan": "gold"'
	tenant bucket
	limit bucket slow 100 "$day"', "burst": 60'
fi
sleep 8
open=$(session) ended=$(session)
curl -sf -X DELETE "${gates[0]}/v1/sessions" -H 'Authorization: Bearer large-key' -H "Tollgate-Session: $ended"
spend large 500 3
spend lowered 200 5
spend deleted 30 1
limit lowered daily 400 "$day"
put '{"deleteLimit": {"tenant": "deleted", "name": "daily"}}'

if [ -n "$later" ]; then
	spend bucket 20 1 # in format 6, the gates lose the rest when they stop
	every stop gate
	down
	up "$later"
	sleep 5
	tollgate upgrade finish
	sleep 15
fi
spend medium 300 5
spend full 50 2
spend brief 40 2
if ((format >= 6)); then
	spend planned 120 3
	[ -n "$later" ] || spend bucket 20 1
fi
if ((format >= 9)); then
	openssl genpkey -algorithm ed25519 -out "$lab/signer.pem"
	public=$(openssl pkey -in "$lab/signer.pem" -pubout -outform DER | tail -c 32 | base64url)
	jwks=$(jq -n --arg x "$public" '{keys: [{kty: "OKP", crv: "Ed25519", x: $x}]} | tojson')
	jwts=$(jq -n --arg good "$(jwt ann 1)" --arg revoked "$(jwt ann 2)" --arg dismissed "$(jwt bob 3)" '$ARGS.named')
	put '{"putIssuer": {"id": "main", "issuer": "https://login.example", "audience": "api", "tenantClaim": "org", "tenants": ["large"], "jwks": '"$jwks"'}},
		{"revokeJwt": {"issuer": "main", "jti": "2"}}, {"revokeJwt": {"issuer": "main", "subject": "bob"}},
		{"putTenant": {"id": "public", "anonymous": true}},
		{"putRule": {"tenant": "public", "id": "reads", "cedar": "permit (principal, action == Action::\"GET\", resource);"}},
		{"putRule": {"id": "gold", "cedar": "forbid (principal, action == Action::\"PUT\", resource) when { principal.plan == \"gold\" };"}},
		{"putRule": {"tenant": "medium", "id": "tried", "shadow": true, "cedar": "forbid (principal, action, resource);"}}'
	admin CreateToken '{"token": {"name": "prover", "role": "ROLE_TENANT", "tenant": "large", "provesKeys": true}}' >/dev/null
	tollgate region put ap-east --weight 2
	tollgate region put former --weight 0
	tollgate region retire former --yes
	tenant homed ', "home": "eu-west"'
	limit homed daily 300 "$day"', "waitMs": 400, "path": "/**", "methods": ["GET", "HEAD"]'
	tenant costly
	limit costly daily 200 "$day"', "costFromCall": true'
	tenant shadowed
	limit shadowed daily 100 "$day"', "shadow": true'
	tenant each
	limit each daily 20 "$day"', "per": "key", "scope": "region"'
	sleep 8
	spend homed 50 2
	spend costly 10 2 -H 'Tollgate-Cost: 3'
	spend shadowed 70 3
	spend each 15 1
fi

# amount notes how much of a limit's open window, or of its bucket, the calls above have used. saved.go describes the fields.
amount() { # TENANT LIMIT SIZE USED [FIELDS]
	echo '{"tenant": "'"$1"'", "limit": "'"$2"'", "size": '"$3"', "used": '"$4"', "key": "'"${key:-$1-key}"'", "ip": "'"${ip:-192.0.2.1}"'"'"${5:+, $5}"'}' >>"$lab/amounts"
}
# subject spends some of what one subject has in one region.
subject() { # TENANT LIMIT SIZE USED REGION FIELDS [ARGUMENTS OF CURL]
	first=$5 spend "$1" "$4" 1 "${@:7}"
	amount "$1" "$2" "$3" "$4" '"region": "'"$(ask ".regions[$5].name")"'", '"$6"
}
if ((format >= 10)); then
	month='"calendarMonth": true' hour='"windowSeconds": 3600' half='"windowSeconds": 1800' quarter='"windowSeconds": 900'
	slow="$day"', "burst": 60' each='"scope": "region", "per"'
	for t in hourly monthly monthly-full reserved brief-full raised pricey keyed bucket-spread bucket-low bucket-idle bucket-deleted \
		shadow-over shadow-brief shadow-bucket by-ip by-attr by-jwt by-shadow; do tenant $t; done
	tenant brief-homed ', "home": "us-west"'
	tenant bucket-homed ', "home": "us-west"'
	tenant monthly-homed ', "home": "us-west"'
	put '{"putPlan": {"id": "silver", "limits": [{"name": "monthly", "limit": 300, '"$month"'}]}},
		{"putPlan": {"id": "slow", "limits": [{"name": "slow", "limit": 24, '"$slow"'}]}},
		{"putPlan": {"id": "brief", "limits": [{"name": "quarter", "limit": 100, '"$quarter"'}]}},
		{"putPlan": {"id": "keys", "limits": [{"name": "each", "limit": 30, '"$hour, $each"': "key"}]}}'
	tenant moved ', "plan": "silver"'
	tenant plan-bucket ', "plan": "slow"'
	tenant plan-brief ', "plan": "brief"'
	tenant plan-keys ', "plan": "keys"'
	put '{"putKey": {"id": "'"$(id second-key)"'", "tenant": "plan-keys"}},
		{"putIssuer": {"id": "users", "issuer": "https://users.example", "audience": "api", "tenantClaim": "org", "tenants": ["by-jwt"], "jwks": '"$jwks"'}}'
	limit hourly hourly 400 "$hour"
	limit monthly monthly 20000 "$month"
	limit monthly-full monthly 40 "$month"
	limit monthly-homed monthly 3000 "$month"
	limit reserved half 5000 "$half"
	limit brief-full quarter 30 "$quarter"
	limit brief-homed quarter 200 "$quarter"
	limit raised daily 50 "$day"
	limit pricey daily 500 "$day"', "cost": 5'
	limit keyed daily 80 "$day"', "key": "'"$(id keyed-key)"'"'
	for t in bucket-spread bucket-low bucket-idle bucket-deleted bucket-homed; do limit $t slow 24 "$slow"; done
	limit shadow-over daily 50 "$day"', "shadow": true'
	limit shadow-brief quarter 100 "$quarter"', "shadow": true'
	limit shadow-bucket slow 24 "$slow"', "shadow": true'
	limit by-ip each 25 "$quarter, $each"': "ip"'
	limit by-attr each 24 "$slow, $each"': "attr:account"'
	limit by-jwt each 20 "$day, $each"': "key"'
	limit by-shadow each 20 "$day, $each"': "ip", "shadow": true'
	sleep 8
	spend hourly 130 5
	spend monthly 250 4
	spend monthly-full 40 2
	first=1 spend monthly-homed 90 2
	spend reserved 260 3
	spend brief-full 30 3
	first=1 spend brief-homed 70 2
	spend raised 45 2
	limit raised daily 150 "$day"
	spend pricey 22 3
	spend keyed 33 2
	spend moved 110 3
	put '{"putTenant": {"id": "moved", "allowByDefault": true, "plan": "gold"}}'
	spend bucket-spread 25 5
	spend bucket-low 55 1
	spend bucket-deleted 18 1
	put '{"deleteLimit": {"tenant": "bucket-deleted", "name": "slow"}}'
	first=1 spend bucket-homed 35 1
	spend plan-bucket 12 2
	spend plan-brief 27 3
	spend shadow-over 65 3
	spend shadow-brief 45 3
	spend shadow-bucket 21 2
	while read -r line; do eval "amount $line"; done <<-'END'
		large daily 100000 500 "$day"
		medium daily 1000 300 "$day"
		small daily 100 40 "$day"
		full daily 50 50 "$day"
		idle daily 1000 0 "$day"
		lowered daily 400 200 "$day"
		deleted daily 100 30 "$day"', "deleted": true'
		homed daily 300 50 "$day"
		costly daily 200 30 "$day"
		raised daily 150 45 "$day"
		pricey daily 500 110 "$day"', "cost": 5'
		keyed daily 80 33 "$day"
		hourly hourly 400 130 "$hour"
		planned monthly 500 120 "$month"
		moved monthly 500 110 "$month"
		monthly monthly 20000 250 "$month"
		monthly-full monthly 40 40 "$month"
		monthly-homed monthly 3000 90 "$month"
		brief quarter 100 40 "$quarter"
		brief-full quarter 30 30 "$quarter"
		brief-homed quarter 200 70 "$quarter"
		plan-brief quarter 100 27 "$quarter"
		reserved half 5000 260 "$half"
		bucket slow 60 20 "$day"', "refill": 100'
		bucket-spread slow 60 25 "$day"', "refill": 24'
		bucket-low slow 60 55 "$day"', "refill": 24'
		bucket-idle slow 60 0 "$day"', "refill": 24'
		bucket-deleted slow 60 18 "$day"', "refill": 24, "deleted": true'
		bucket-homed slow 60 35 "$day"', "refill": 24'
		plan-bucket slow 60 12 "$day"', "refill": 24'
		shadowed daily 100 70 "$day"', "shadow": true'
		shadow-over daily 50 65 "$day"', "shadow": true'
		shadow-brief quarter 100 45 "$quarter"', "shadow": true'
		shadow-bucket slow 60 21 "$day"', "refill": 24, "shadow": true'
		each each 20 15 "$day"', "per": "key", "region": "us-east"'
	END
	subject each each 20 4 2 "$day"', "per": "key"'
	subject each each 20 0 3 "$day"', "per": "key"'
	subject plan-keys each 30 11 0 "$hour"', "per": "key"'
	key=second-key subject plan-keys each 30 30 0 "$hour"', "per": "key"'
	ip=198.51.100.7 subject by-ip each 25 9 0 "$quarter"', "per": "ip"'
	ip=198.51.100.7 subject by-ip each 25 17 4 "$quarter"', "per": "ip"'
	ip=2001:db8::1 subject by-ip each 25 6 0 "$quarter"', "per": "ip"'
	subject by-attr each 60 23 1 "$day"', "refill": 24, "per": "attr:account", "account": "a1"' -H 'Tollgate-Attr-account: a1'
	subject by-attr each 60 60 1 "$day"', "refill": 24, "per": "attr:account", "account": "a2"' -H 'Tollgate-Attr-account: a2'
	key=$(jwt cat 4 users by-jwt) subject by-jwt each 20 7 2 "$day"', "per": "key"'
	subject by-shadow each 20 8 3 "$day"', "per": "ip", "shadow": true'
fi

# record saves a backup, and what this build says of all that it holds.
record() {
	mkdir "$out/answers"
	local methods=(ListTenants ListKeys ListRules ListSessions ListTokens ListAudit) method t
	((format < 5)) || methods+=(ListReservedScopes)
	((format < 6)) || methods+=(ListPlans)
	((format < 9)) || methods+=(ListIssuers)
	for method in "${methods[@]}"; do admin "$method" '{}' >"$out/answers/$method.json"; done
	for t in $(jq -r '.tenants[].id' "$out/answers/ListTenants.json"); do
		admin ListLimits '{"tenant": "'"$t"'"}' >"$out/answers/ListLimits.$t.json"
		admin Quota '{"tenant": "'"$t"'"}' >"$out/quota.$t.json"
	done
	tollgate backup "$out/backup"
}
if [[ $name == *keepers-first ]]; then
	record
	spend small 40 1
	if ((format == 8 || format == 9)); then every kill keeper; else every stop keeper; fi
else
	spend small 40 1
	every stop gate
	sleep 5
	record
	for region in $regions; do # so that each keeper of format 4 reports what it has spent, and gives back the rest
		((format == 4)) || break
		fault stop "$region/keeper-0"
		fault start "$region/keeper-0"
		sleep 5
	done
fi
fault stop all

jq -Rn --arg stopped "$(date -u +%FT%TZ)" --arg token "$token" --arg open "$open" --arg ended "$ended" --argjson jwts "${jwts:-null}" '
	[inputs | split(" ")] as $calls | def count($status): [$calls[] | select(.[1] == $status) | .[0]] | group_by(.) | map({(.[0]): length}) | add;
	{stopped: $stopped, token: $token, session: $open, endedSession: $ended, jwts: $jwts, allowed: count("200"), limited: count("429")}' <"$lab/calls" >"$out/facts.json"
mkdir -p "$(dirname "$archive")"
(cd "$lab" && cp -a --parents -- */*/data "$out")
((format < 10)) || jq -c . "$lab/amounts" >"${archive%.tar.zst}.amounts.jsonl"
tar -C "$out" --sort name --owner 0 --group 0 --numeric-owner -c . | zstd -q -f -19 --long=23 -o "$archive"
