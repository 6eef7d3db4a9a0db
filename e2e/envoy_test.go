package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	bootstrapv3 "github.com/envoyproxy/go-control-plane/envoy/config/bootstrap/v3"
	clusterv3 "github.com/envoyproxy/go-control-plane/envoy/config/cluster/v3"
	_ "github.com/envoyproxy/go-control-plane/envoy/extensions/access_loggers/grpc/v3"
	extauthzv3 "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/http/ext_authz/v3"
	luav3 "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/http/lua/v3"
	_ "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/http/router/v3"
	hcmv3 "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/network/http_connection_manager/v3"
	_ "github.com/envoyproxy/go-control-plane/envoy/extensions/load_balancing_policies/maglev/v3"
	_ "github.com/envoyproxy/go-control-plane/envoy/extensions/retry/host/previous_hosts/v3"
	_ "github.com/envoyproxy/go-control-plane/envoy/extensions/upstreams/http/v3"
	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"github.com/goccy/go-yaml"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Debian has no Envoy to run, so the sample is held against Envoy's own schema.
func TestEnvoySampleFitsItsSchema(t *testing.T) {
	w := world{T: t}
	text, err := os.ReadFile("../deploy/envoy/envoy.yaml")
	w.must(err)
	w.fitsEnvoysSchema(string(text))
}

func (w world) fitsEnvoysSchema(sample string) *bootstrapv3.Bootstrap {
	text, err := yaml.YAMLToJSON([]byte(sample))
	w.must(err)
	config := new(bootstrapv3.Bootstrap)
	w.must(protojson.Unmarshal(text, config))
	w.must(protorange.Range(config.ProtoReflect(), func(path protopath.Values) error {
		if m, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			if m, ok := m.Interface().(interface{ Validate() error }); ok {
				return m.Validate()
			}
		}
		return nil
	}))
	return config
}

// The schema takes a setting in a place where Envoy ignores it, and says nothing of defaults that are too small.
func TestEnvoySampleHasEachSettingWhereEnvoyReadsIt(t *testing.T) {
	w := world{T: t}
	text, err := os.ReadFile("../deploy/envoy/envoy.yaml")
	w.must(err)
	config := w.fitsEnvoysSchema(string(text)).StaticResources
	manager, authz := new(hcmv3.HttpConnectionManager), new(extauthzv3.ExtAuthz)
	w.must(config.Listeners[0].FilterChains[0].Filters[0].GetTypedConfig().UnmarshalTo(manager))
	w.must(manager.HttpFilters[0].GetTypedConfig().UnmarshalTo(authz))
	gates, host := config.Clusters[0], manager.GetRouteConfig().VirtualHosts[0]
	const gatesPlaces, manyGates = 1000, 64
	for _, room := range gates.CircuitBreakers.GetThresholds() {
		if min(room.MaxRequests.GetValue(), room.MaxPendingRequests.GetValue(), room.MaxRetries.GetValue()) < gatesPlaces*manyGates {
			t.Errorf("calls that wait could fill %v", room)
		}
	}
	for what, holds := range map[string]bool{
		"checks are retried":      authz.GetGrpcService().RetryPolicy.GetNumRetries().GetValue() > 0,
		"checks have room":        len(gates.CircuitBreakers.GetThresholds()) > 0,
		"a gate may have a name":  gates.GetType() == clusterv3.Cluster_STRICT_DNS,
		"a check gets a span":     strings.Contains(authz.AllowedHeaders.String(), "traceparent"),
		"a stream is not timed":   manager.RequestTimeout == nil,
		"no client is an insider": len(manager.InternalAddressConfig.GetCidrRanges()) > 0,
	} {
		if !holds {
			t.Errorf("it is not so that %s", what)
		}
	}
	// Envoy sets these itself, or the gate has it do so. The script removes the rest of ours.
	replaced := []string{"x-forwarded-for", "x-forwarded-proto"}
	plain := regexp.MustCompile(`^[a-z-]+$`)
	for name := range (call{}).forging() {
		if name = strings.ToLower(name); plain.MatchString(name) && !strings.HasPrefix(name, "tollgate-") && !slices.Contains(replaced, name) && !slices.Contains(host.RequestHeadersToRemove, name) {
			t.Errorf("the API would get a client's %s", name)
		}
	}
}

// HAProxy is the Lua that every machine with these tests has. It runs the script on a stand-in for Envoy's call.
func TestEnvoySamplesScriptRemovesACallersHeadersOfOursAndTrailers(t *testing.T) {
	w := world{T: t}
	text, err := os.ReadFile("../deploy/envoy/envoy.yaml")
	w.must(err)
	manager, script := new(hcmv3.HttpConnectionManager), new(luav3.Lua)
	w.must(w.fitsEnvoysSchema(string(text)).StaticResources.Listeners[0].FilterChains[0].Filters[0].GetTypedConfig().UnmarshalTo(manager))
	w.must(manager.HttpFilters[1].GetTypedConfig().UnmarshalTo(script))
	const standIn = `
		local function fields(list)
			local all = {}
			for name in list:gmatch("%S+") do all[name] = "x" end
			return setmetatable(all, {__index = {remove = function(self, name) self[name] = nil end}})
		end
		local headers = fields(":path accept api_version tollgate-tenant tollgate-session-id tollgate-key-id tollgate-scopes tollgate-role tollgate-attr-a tollgate-cost " ..
			"x-forwarded-for tollgate.tenant tollgate_tenant tollgate-key+id x-forwarded_for x-forwarded|for x.original.url x!original^url x_real_ip script_name")
		for _, trailers in ipairs({false, fields("tollgate-tenant x-forwarded-for")}) do
			envoy_on_request({headers = function() return headers end, trailers = function() return trailers or nil end})
			local left = {}
			for name in pairs(headers) do left[#left + 1] = name end
			for name in pairs(trailers or {}) do left[#left + 1] = name end
			table.sort(left)
			print("left " .. table.concat(left, " "))
		end
		os.exit(0)`
	dir := t.TempDir()
	w.must(os.WriteFile(dir+"/script.lua", []byte(script.DefaultSourceCode.GetInlineString()+standIn), 0o644))
	w.must(os.WriteFile(dir+"/haproxy.cfg", []byte("global\n lua-load "+dir+"/script.lua\n"), 0o644))
	got, err := exec.Command(installed("haproxy"), "-c", "-f", dir+"/haproxy.cfg").CombinedOutput()
	if want := "left :path accept api_version tollgate-key-id tollgate-scopes tollgate-session-id tollgate-tenant x-forwarded-for\n"; err != nil || strings.Count(string(got), want) != 2 {
		t.Errorf("got %s, %v", got, err)
	}
}

// The gate can have only those spellings removed that it is shown, whatever the header's name.
func TestEnvoySampleShowsTheGateEverySpellingOfTheKeysHeader(t *testing.T) {
	w := world{T: t}
	text, err := os.ReadFile("../deploy/envoy/envoy.yaml")
	w.must(err)
	w.fitsEnvoysSchema(regexp.MustCompile(`(?m)^(\s*)#key_header `).ReplaceAllString(string(text), "$1"))
	pattern := regexp.MustCompile(`#key_header - safe_regex: \{regex: '(.*)'\}`).FindSubmatch(text)
	if pattern == nil {
		t.Fatal("it shows the gate only one")
	}
	shown := regexp.MustCompile("^(?:" + string(pattern[1]) + ")$")
	for name, want := range map[string]bool{"x-api-key": true, "x.api.key": true, "x-api~key": true, "x-api-keys": false} {
		if shown.MatchString(name) != want {
			t.Errorf("%s is shown: %v", name, !want)
		}
	}
}

func envoyChecks(w world) {
	conn, err := grpc.NewClient(w.gate("ap-south").GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	w.must(err)
	defer conn.Close()
	tenant, key := w.customer()
	w.publish(putRule(tenant, "no-admin", `forbid (principal, action, resource) when { resource.path like "/admin*" };`))
	for path, status := range map[string]int{"/v1/charges": 0, "/%61dmin": 403, "/public/..%2Fadmin": 400} {
		request := new(authv3.CheckRequest)
		w.must(protojson.Unmarshal(fmt.Appendf(nil, `{"attributes": {
			"source": {"address": {"socketAddress": {"address": "203.0.113.7", "portValue": 1}}},
			"request": {"http": {"method": "GET", "path": %q, "headers": {"authorization": "Bearer %s", "x-forwarded-uri": "/"}}}}}`, path, key), request))
		got, err := authv3.NewAuthorizationClient(conn).Check(w.Context(), request)
		w.must(err)
		if allowed := got.Status.Code == 0; allowed != (status == 0) || int(got.GetDeniedResponse().GetStatus().GetCode()) != status {
			w.Errorf("%s got %v", path, got)
		}
	}
}
