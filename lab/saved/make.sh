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
lab=$(mktemp -d) out=$(mktemp -d) running=
trap 'down; rm -rf "$lab" "$out"' EXIT

ask() { jq -r "$1" "$lab/cluster.json"; }
up() {
	PATH=$1:$PATH
	rm -f "$lab/cluster.json"
	tollgate-lab up --dir "$lab" >/dev/null &
	running=$!
	until [ -e "$lab/cluster.json" ]; do kill -0 $running; sleep 0.2; done
	regions=$(ask '.regions[].name')
	mapfile -t gates < <(ask '.regions[].gates[0].http')
	TOLLGATE_ADMIN=$(ask '.regions[0].keepers[0].admin') TOLLGATE_TOKEN=$(ask .admin_token)
	export TOLLGATE_ADMIN TOLLGATE_TOKEN
}
down() { [ -z "$running" ] || { kill "$running" && wait "$running"; running=; }; }
fault() { tollgate-lab fault --dir "$lab" "$@"; }
every() { # VERB NODE
	local region asked=()
	for region in $regions; do fault "$1" "$region/$2" & asked+=($!); done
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
spend() {
	local allowed=0 i status
	for ((i = 0; allowed < $2; i++)); do
		((i < 20 * $2)) || { echo "$1 was allowed only $allowed of $2" >&2 && exit 1; }
		status=$(curl -s -o /dev/null -w '%{http_code}' "${gates[i % $3]}/v1/check" -H "Authorization: Bearer $1-key" \
			-H 'X-Forwarded-Method: GET' -H 'X-Forwarded-Uri: /' -H 'X-Forwarded-For: 192.0.2.1' "${@:4}")
		echo "$1 $status" >>"$lab/calls"
		if [ "$status" = 200 ]; then allowed=$((allowed + 1)); else sleep 0.1; fi
	done
}
session() { curl -sf "${gates[0]}/v1/sessions" -H 'Authorization: Bearer large-key' -d '{"ttl_seconds": 86400}' | jq -r .token; }
base64url() { basenc --base64url -w0 | tr -d =; }
jwt() { # SUBJECT JTI
	local claims now=$(($(date +%s) - 5))
	claims='{"iss": "https://login.example", "aud": "api", "org": "large", "sub": "'$1'", "jti": "'$2'", "iat": '$now', "exp": '$((now + 86400))'}'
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
	every stop gate-0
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
	if ((format >= 8)); then every kill keeper-0; else every stop keeper-0; fi
else
	spend small 40 1
	every stop gate-0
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
tar -C "$out" --sort name --owner 0 --group 0 --numeric-owner -c . | zstd -q -f -19 --long=23 -o "$archive"
