package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/tollgate/tollgate/api/batch"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A conformance sends requests that api/openapi.yaml allows, and wants answers that it describes.
type conformance struct {
	world
	doc    *openapi3.T
	called map[string]bool // by operation
}

const adminPath = "/tollgate.v1.AdminService/"

func (w world) openAPI() {
	doc, err := openapi3.NewLoader().LoadFromFile("../api/openapi.yaml")
	w.must(err)
	w.must(doc.Validate(w.Context()))
	// The document leaves room for later fields. Today's answers must have none that it lacks.
	for _, schema := range doc.Components.Schemas {
		if schema.Value.Type.Is("object") {
			schema.Value.AdditionalProperties.Has = new(false)
		}
	}
	c := conformance{w, doc, map[string]bool{}}
	key, refusal := c.gates()
	c.keepers(key, refusal)

	for _, item := range doc.Paths.Map() {
		for _, op := range item.Operations() {
			if !c.called[op.OperationID] {
				w.Errorf("%s was never called", op.OperationID)
			}
		}
	}
	reasons := doc.Components.Schemas["Reason"].Value.Enum
	for number := range tollgatev1.CheckReason_name {
		if reason := batch.Reason(number); reason > batch.Allowed && !slices.Contains(reasons, any(reason.String())) {
			w.Errorf("the document lacks the reason %v", reason)
		}
	}
}

// gates gets an answer of each status. It returns a key, and the id of a refusal.
func (c conformance) gates() (key, refusal string) {
	key = newKey()
	c.admin("Apply", 200, object{"id": "openapi", "changes": []object{
		{"putPlan": object{"id": "pro", "limits": []object{{"name": "monthly", "limit": "1000000", "calendarMonth": true}}}},
		{"putTenant": object{"id": "acme", "allowByDefault": true, "plan": "pro"}},
		{"putKey": object{"id": keyID(key), "tenant": "acme", "scopes": []string{"read"}, "name": "job", "expiresAt": time.Now().Add(time.Hour)}},
		putRule("acme", "no-deletes", `forbid (principal, action == Action::"DELETE", resource);`),
		{"putLimit": object{"tenant": "acme", "name": "posts", "limit": "10", "windowSeconds": aDay, "method": "POST"}},
		{"reserveScope": object{"scope": "root"}},
	}})
	c.publish()
	gate := c.gate("us-east").HTTP
	until := func(status int, method, path string, headers call, body string) (a answer) {
		c.eventually(func() error {
			if a = c.exchange(method, gate, path, headers, body); a.status != status {
				return fmt.Errorf("%s %s got %v, want %d", method, path, a, status)
			}
			return nil
		})
		return a
	}
	get := as(key).to("GET", "/").from("192.0.2.1")
	until(200, "GET", "/readyz", call{}, "")
	until(200, "POST", "/v1/credentials", call{}, `[{"authorization": "Bearer unknown", "min_version": "1"}]`)
	until(400, "POST", "/v1/settle", call{}.with("Tollgate-Ticket", "forged"), "")
	until(200, "GET", "/v1/owners", call{}, "")
	until(400, "GET", "/v1/check", get.from("nowhere"), "")
	until(401, "GET", "/v1/check", as(newKey()).to("GET", "/").from("192.0.2.1"), "")
	until(429, "GET", "/v1/check", get.to("POST", "/"), "")
	until(503, "GET", "/v1/check", get.at(1<<50), "")
	until(401, "POST", "/v1/sessions", as(newKey()), `{}`)
	var s session
	for range 2 { // one is left for ListSessions
		c.must(json.Unmarshal([]byte(until(201, "POST", "/v1/sessions", as(key), `{"ttl_seconds": 600}`).body), &s))
	}
	until(200, "GET", "/v1/check", get.in(s), "")
	until(204, "DELETE", "/v1/sessions", as(key).in(s), "")
	return key, until(403, "GET", "/v1/check", get.to("DELETE", "/"), "").Get("Tollgate-Decision-Id")
}

// keepers calls every method that is no stream. One that has no request here gets an empty one.
func (c conformance) keepers(key, refusal string) {
	ofAcme, version := object{"tenant": "acme"}, fmt.Sprint(c.publish(putRule("acme", "extra", `permit (principal, action, resource);`)))
	c.admin("CreateToken", 200, object{"token": object{"name": "reader", "role": "ROLE_READ", "expiresAt": time.Now().Add(time.Hour)}})
	for method, request := range map[string]object{
		"Enforce": {"version": version}, "Undo": {"version": version, "dryRun": true}, "Why": {"id": refusal}, "GetKey": {"id": keyID(key)},
		"FindUnknownKeys": {"ids": []string{keyID(key), keyID("nobody's")}},
		"Explain":         {"keyId": keyID(key), "method": "POST", "uri": "/", "ip": "192.0.2.1", "amount": "5", "attrs": object{"currency": "eur"}},
		"ListKeys":        ofAcme, "ListRules": ofAcme, "ListLimits": ofAcme, "ListSessions": {}, "ListUsage": ofAcme, "Quota": ofAcme,
		"ListTenants": {}, "ListPlans": {}, "ListIssuers": {}, "ListReservedScopes": {}, "ListAudit": {}, "ListTokens": {}, "Status": {}, "Traffic": {}, "ShadowRules": {}, "WhoAmI": {},
	} {
		c.admin(method, 200, request)
	}
	c.admin("EndRestoredSessions", 200, object{})
	c.admin("DryRun", 200, object{"changes": []object{putTenant("rehearsed", true)}})
	c.admin("ListFiled", 200, object{})
	c.admin("ListEvents", 200, object{})
	c.admin("FinishRestore", 200, object{})
	c.admin("RestoreClaims", 200, object{"claims": []object{{"id": "00000000000000000000000000000001", "mark": "00000000000000000000000000000002"}}})
	c.admin("RevokeToken", 200, object{"name": "reader"})
	c.admin("AddMember", 200, object{"name": "us-east/keeper-9", "address": "127.0.0.1:1"})
	c.admin("RemoveMember", 200, object{"name": "us-east/keeper-9"})
	c.admin("PutRegion", 200, object{"name": "edge", "weight": 0})
	c.admin("RetireRegion", 200, object{"name": "edge"})
	c.admin("GetKey", 404, object{"id": keyID("nobody's")})
	c.admin("Apply", 400, object{"changes": []object{putKey("nobody", key, "read")}})
	c.admin("Apply", 409, object{"id": "openapi"})
	if a := c.exchange("POST", c.keeper("us-east").Admin, adminPath+"Status", as("wrong"), "{}"); a.status != 401 {
		c.Errorf("a wrong token got %v", a)
	}

	methods := tollgatev1.File_tollgate_v1_admin_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		if m := methods.Get(i); !m.IsStreamingClient() && !m.IsStreamingServer() && !c.called[string(m.Name())] {
			c.exchange("POST", c.keeper("us-east").Admin, adminPath+string(m.Name()), as(c.AdminToken), "{}")
		}
	}
}

func (c conformance) admin(method string, status int, request object) {
	c.Helper()
	body, _ := json.Marshal(request)
	var a answer
	c.eventually(func() error {
		if a = c.exchange("POST", c.keeper("us-east").Admin, adminPath+method, as(c.AdminToken), string(body)); a.status == 503 {
			return fmt.Errorf("%s got %v", method, a)
		}
		return nil
	})
	if a.status != status {
		c.Errorf("%s got %v, want %d", method, a, status)
	}
}

func (c conformance) exchange(method, server, path string, headers call, body string) answer {
	c.Helper()
	item := c.doc.Paths.Value(path)
	if item == nil || item.GetOperation(method) == nil {
		c.Fatalf("the document lacks %s %s", method, path)
	}
	op := item.GetOperation(method)
	c.called[op.OperationID] = true
	if body != "" {
		headers = headers.with("Content-Type", "application/json")
	}
	request, err := http.NewRequest(method, server+path, strings.NewReader(body))
	c.must(err)
	maps.Copy(request.Header, http.Header(headers))
	sent := &openapi3filter.RequestValidationInput{
		Request: request, Route: &routers.Route{Spec: c.doc, Path: path, PathItem: item, Method: method, Operation: op},
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true, SkipSettingDefaults: true},
	}
	if err := openapi3filter.ValidateRequest(c.Context(), sent); err != nil {
		c.Errorf("the document refuses this %s: %.500v", op.OperationID, err)
	}
	a := send(method, server+path, headers, body)
	got := &openapi3filter.ResponseValidationInput{RequestValidationInput: sent, Status: a.status, Header: a.Header, Body: io.NopCloser(bytes.NewBufferString(a.body)), Options: sent.Options}
	if err := openapi3filter.ValidateResponse(c.Context(), got); err != nil {
		c.Fatalf("the document does not describe this answer to %s: %.500v", op.OperationID, err)
	}
	for name := range a.Header {
		if response := op.Responses.Status(a.status); strings.HasPrefix(name, "Tollgate-") && response.Value.Headers[name] == nil {
			c.Errorf("the document lacks the header %s of a %d from %s", name, a.status, op.OperationID)
		}
	}
	return a
}
