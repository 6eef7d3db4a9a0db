package deploy

import (
	"bytes"
	"encoding/json"
	"maps"
	"os/exec"
	"strings"
	"testing"
)

// A schema is the part of values.schema.json that says which values there are.
type schema struct {
	Ref                  string `json:"$ref"`
	Type                 any
	Enum                 []any
	AdditionalProperties any
	Properties           map[string]schema
}

// leaves returns the schema of each value, by its path. A section that took unknown names would drop a misspelt one.
func (s schema) leaves(t *testing.T, path string) map[string]schema {
	if s.Properties == nil {
		return map[string]schema{path: s}
	} else if s.AdditionalProperties != false {
		t.Errorf("%s takes any name", path)
	}
	all := map[string]schema{}
	for name, below := range s.Properties {
		maps.Copy(all, below.leaves(t, strings.TrimPrefix(path+"."+name, ".")))
	}
	return all
}

// checkEveryValueHasAnEffect changes each value of the schema in turn, and wants other objects.
func checkEveryValueHasAnEffect(t *testing.T, chart string) {
	const base = `
keeper: {migrate: true, service: {type: LoadBalancer, loadBalancerSourceRanges: [192.168.0.0/16]}}
gate:
  config: {spoe: ":7482", proxy: {listen: ":8080", upstream: "http://api"}}
  autoscaling: {enabled: true}
  publicTLSSecret: public
  service: {type: LoadBalancer, loadBalancerSourceRanges: [192.168.0.0/16]}
  proxyService: {type: LoadBalancer}
keepers: [{name: us-east/keeper-0, address: "b:7400"}, {name: us-west/keeper-0, address: "a:7400"}]
front: {enabled: true, autoscaling: {enabled: true}}
serviceAccount: {create: true}
podMonitor: {enabled: true, gateTLSConfig: {serverName: gates}}
`
	special := map[string]string{
		"global": "", "gate.replicas": "", // Helm's own, and one that gives way to autoscaling
		"front.replicas": "", "front.enabled": "", // likewise, and one that autoscaling needs
		"gatesOnly":                             "", // it needs other keepers, and checkChart tries it
		"region":                                `"us-west"`,
		"keepers":                               `[{"name": "us-east/keeper-0"}]`,
		"gate.config":                           `{"tell_key": true, "proxy": {"listen": ":8080", "upstream": "http://api"}}`,
		"image.tag":                             `20270108`,
		"keeper.service.annotationsByKeeper":    `{"us-east/keeper-0": {"a": "b"}}`,
		"keeper.service.loadBalancerIPByKeeper": `{"keeper-0": "10.1.0.10"}`,
	}
	byKind := map[any]string{
		"string": `"changed"`, "integer": "41", "boolean": "false", "object": `{"a": "b"}`, "array": `["10.0.0.0/8"]`,
		"#/definitions/texts": `{"a": "b"}`, "#/definitions/objects": `[{"name": "a"}]`, "#/definitions/resources": `{"requests": {"cpu": "3"}}`,
		"#/definitions/peers": `[{"ipBlock": {"cidr": "10.0.0.0/8"}}]`,
	}
	values := write(t, "values.yaml", base)
	template := func(args ...string) []byte {
		return []byte(run(t, helm, append([]string{"template", "tollgate", chart, "--values", values}, args...)...))
	}
	var all schema
	must(t, json.Unmarshal([]byte(read(t, "helm/tollgate/values.schema.json")), &all))
	before := template()
	for path, s := range all.leaves(t, "") {
		value, isSpecial := special[path]
		switch {
		case isSpecial:
		case s.Enum != nil:
			value = `"` + map[any]string{"ClusterIP": "NodePort", "Always": "Never", "": "Local"}[s.Enum[0]] + `"`
		case s.Ref != "":
			value = byKind[s.Ref]
		default:
			value = byKind[s.Type]
		}
		if value == "" {
			continue
		}
		change := []string{"--set-json", path + "=" + value}
		if service, isType := strings.CutSuffix(path, ".service.type"); isType { // only a load balancer may have ranges
			change = append(change, "--set-json", service+".service.loadBalancerSourceRanges=[]")
		}
		if after := template(change...); bytes.Equal(before, after) {
			t.Errorf("%s=%s has no effect", path, value)
		} else if path == "image.tag" && !bytes.Contains(after, []byte(":"+value)) {
			t.Errorf("the tag %s is not kept as it was written", value)
		} else if value == `"NodePort"` && !bytes.Contains(after, []byte("type: NodePort")) {
			t.Errorf("%s does not change the Service's type", path)
		}
	}
}

func checkIdleValuesAreRefused(t *testing.T, chart string) {
	const twoKeepers = "\nkeepers: [{name: us-east/keeper-0}, {name: us-east/keeper-1}]"
	for values, advice := range map[string]string{
		"keeper: {service: {nodePort: 30000}}":                                           "nodePort",
		"keeper: {service: {type: LoadBalancer}}":                                        "list the networks",
		"gate: {publicTLSSecret: a, service: {type: LoadBalancer}}":                      "list the networks",
		"gate: {service: {type: NodePort}}":                                              "in the clear",
		"gate: {config: {proxy: {listen: ':80'}}, proxyService: {type: LoadBalancer}}":   "in the clear",
		"keeper: {storage: {enabled: false}}":                                            "enabled",
		"keeper: {resources: {request: {cpu: 2}}}":                                       "request",
		"networkPolicy: {clients: [{podSelector: {app: proxy}}]}":                        "app",
		"image: {tag: 1.10}":                                                             "tag",
		"keeper: {service: {loadBalancerSourceRanges: [10.0.0.0/8]}}":                    "needs type: LoadBalancer",
		"keeper: {service: {annotationsByKeeper: {keeper-7: {a: b}}}}":                   "not listed under keepers",
		"keeper: {service: {type: LoadBalancer, loadBalancerIP: 10.1.0.1}}" + twoKeepers: "loadBalancerIPByKeeper",
		"keeper: {config: {admin_tls: {cert: a, key: b}}}":                               "keeper.env",
		"gate: {config: {http: ':8000'}}":                                                "must end in :7480",
		"gate: {config: {proxy: {listen: '127.0.0.1:8080'}}}":                            "every address",
		"gate: {config: {spoe: ':9'}}":                                                   "must end in :7482",
		"gate: {proxyService: {type: LoadBalancer}}":                                     "needs gate.config.proxy",
		"gate: {podLabels: {app.kubernetes.io/name: mine}}":                              "the chart sets",
		"gate: {storage: {enabled: false, className: fast}}":                             "needs gate.storage.enabled",
		"front: {autoscaling: {enabled: true}}":                                          "needs front.enabled",
		"serviceAccount: {annotations: {a: b}}":                                          "needs serviceAccount.create",
		"{podMonitor: {enabled: true}, gate: {publicTLSSecret: public}}":                 "gateTLSConfig",
	} {
		out, err := exec.Command(helm, "template", chart, "--values", write(t, "values.yaml", values)).CombinedOutput()
		if err == nil || !strings.Contains(string(out), advice) {
			t.Errorf("%q gave %.300s", values, out)
		}
	}
}
