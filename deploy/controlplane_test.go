package deploy

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/port"
)

// TestTheChartOnAControlPlane has real controllers act on the chart. There is no kubelet, so pods are scheduled and never run.
func TestTheChartOnAControlPlane(t *testing.T) {
	if os.Getenv("KUBERNETES") == "" {
		t.Skip("it needs the programs of a Kubernetes control plane: run `make kubernetes`")
	}
	c := startControlPlane(t, os.Getenv("KUBERNETES"))
	const gates = "statefulset/tollgate-gate"

	// Helm 4 installs by applying on the server, and keeps to the old way for a release that Helm 3 made.
	for _, serverSide := range []string{"true", "false"} {
		t.Run("upgrades keep the gates that run with server-side="+serverSide, func(t *testing.T) {
			c, how := c.namespace(t, "scaling-"+serverSide), "--server-side="+serverSide
			c.install("gate: {replicas: 6}", how)
			for range 2 {
				c.install("gate: {autoscaling: {enabled: true}}", how)
				c.want(gates, "{.spec.replicas}", "6")
			}
			c.kubectl("scale", gates, "--replicas", "9") // as the autoscaler does
			c.install("gate: {autoscaling: {enabled: true}, podLabels: {team: payments}}", how)
			c.want(gates, "{.spec.replicas}", "9")
			c.install("gate: {replicas: 9}", how)
			c.want(gates, "{.spec.replicas}", "9")
		})
	}

	t.Run("applying a template keeps the gates that run", func(t *testing.T) {
		if knownbug.Shows(t, "chart-dropped-values", "spec.replicas") {
			return
		}
		c := c.namespace(t, "templates")
		for _, values := range []string{"gate: {replicas: 6}", "gate: {autoscaling: {enabled: true}}"} {
			objects, err := c.command(helm, "template", "tollgate", "helm/tollgate", "--values", write(t, "values.yaml", values))
			must(t, err)
			c.kubectl("apply", "--filename", write(t, "objects.yaml", objects))
			c.want(gates, "{.spec.replicas}", "6")
		}
	})

	t.Run("gates that have no spare volume are upgraded and can be given one", func(t *testing.T) {
		const claims, volumes = "{.spec.volumeClaimTemplates[*].metadata.name}", `{.spec.volumes[?(@.name=="tollgate-spare")].persistentVolumeClaim.claimName}`
		c := c.namespace(t, "spares")
		c.install(`gate: {storage: {spareSize: ""}}`)
		c.await("pod/tollgate-gate-1", "{.metadata.name}", "tollgate-gate-1")
		c.install("region: us-east") // with no value at all, Helm would keep the last ones
		c.want(gates, claims, "data")
		c.kubectl("delete", gates, "--cascade=orphan")
		for range 2 {
			c.install("region: us-east")
			c.want(gates, claims, "data tollgate-spare")
		}
		for _, pod := range []string{"tollgate-gate-0", "tollgate-gate-1"} {
			c.kubectl("delete", "pod", pod, "--wait=false")
			c.await("pod/"+pod, volumes, "tollgate-spare-"+pod)
		}
	})

	t.Run("every part is admitted and its pods are scheduled", func(t *testing.T) {
		c := c.namespace(t, "everything")
		c.kubectl("create", "priorityclass", "high", "--value", "1000")
		c.kubectl("label", "nodes", "--all", "pool=keepers")
		c.install(everything)
		for i, ip := range []string{"10.3.0.10", "10.3.0.11"} {
			c.want(fmt.Sprint("service/tollgate-keeper-", i), "{.spec.loadBalancerIP} {.spec.loadBalancerSourceRanges[*]}", ip+" 10.0.0.0/8")
		}
		c.want("service/tollgate-proxy", "{.spec.ports[*].port} {.spec.ports[*].targetPort}", "443 proxy")
		c.await("pod/tollgate-keeper-1", "{.metadata.labels.team} {.spec.serviceAccountName}", "payments tollgate")
		c.await("pod/tollgate-gate-1", `{.spec.containers[0].ports[?(@.name=="proxy")].containerPort} {.status.conditions[?(@.type=="PodScheduled")].status}`, "8080 True")
	})

	t.Run("a drain takes every gate that is not ready and one at a time of the others", func(t *testing.T) {
		c := c.namespace(t, "drains")
		c.install("gate: {replicas: 3, storage: {enabled: false}}")
		for _, ready := range []string{"False", "True"} {
			healthy := map[string]string{"False": "0", "True": "3"}[ready]
			for i := range 3 {
				pod := fmt.Sprint("pod/tollgate-gate-", i)
				c.await(pod, `{.status.conditions[?(@.type=="PodScheduled")].status}`, "True")
				c.kubectl("patch", pod, "--subresource", "status", "--patch", `{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "`+ready+`"}]}}`)
			}
			c.await("poddisruptionbudget/tollgate-gate", "{.status.currentHealthy} {.status.expectedPods}", healthy+" 3")
			if first := c.evict("tollgate-gate-0", ready == "False"); first != nil {
				t.Errorf("with Ready=%s, the first gate cannot be evicted: %v", ready, first)
			}
			if second := c.evict("tollgate-gate-1", true); (second == nil) != (ready == "False") {
				t.Errorf("with Ready=%s, evicting a second gate gives %v", ready, second)
			}
		}
	})
}

type controlPlane struct {
	*testing.T
	programs, kubeconfig, space string
}

func startControlPlane(t *testing.T, programs string) controlPlane {
	dir, token := t.TempDir(), rand.Text()
	c := controlPlane{t, programs, dir + "/kubeconfig", "default"}
	address := func() string {
		p, err := port.Reserve("")
		must(t, err)
		t.Cleanup(p.Release)
		return p.Address()
	}
	etcd, peers, api := "http://"+address(), "http://"+address(), address()
	_, apiPort, _ := strings.Cut(api, ":")
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	must(t, err)
	keyFile := write(t, "accounts.key", string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})))
	must(t, os.WriteFile(c.kubeconfig, fmt.Appendf(nil, `
apiVersion: v1
kind: Config
current-context: test
clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: %q}}]
users: [{name: test, user: {token: %q}}]
contexts: [{name: test, context: {cluster: test, user: test}}]`, api, dir+"/apiserver.crt", token), 0o600))

	c.start("etcd", "--data-dir", dir+"/etcd", "--listen-client-urls", etcd, "--advertise-client-urls", etcd,
		"--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers, "--initial-cluster", "default="+peers)
	c.start("kube-apiserver", "--etcd-servers", etcd, "--bind-address", "127.0.0.1", "--advertise-address", "127.0.0.1", "--secure-port", apiPort,
		"--endpoint-reconciler-type", "none", "--cert-dir", dir, "--token-auth-file", write(t, "tokens.csv", token+",admin,1,system:masters\n"), "--authorization-mode", "RBAC",
		"--service-account-key-file", keyFile, "--service-account-signing-key-file", keyFile, "--service-account-issuer", "https://"+api, "--service-cluster-ip-range", "10.96.0.0/16")
	c.until("the API server is ready", func() bool { _, err := c.try("get", "--raw", "/readyz"); return err == nil })
	// Without two of its controllers, nodes that have no kubelet stay schedulable.
	c.start("kube-controller-manager", "--kubeconfig", c.kubeconfig, "--secure-port", "0", "--leader-elect=false", "--service-account-private-key-file", keyFile,
		"--flex-volume-plugin-dir", dir, "--controllers", "*,-node-lifecycle-controller,-taint-eviction-controller")
	c.start("kube-scheduler", "--kubeconfig", c.kubeconfig, "--secure-port", "0", "--leader-elect=false")
	for _, node := range []string{"a", "b", "c"} {
		c.kubectl("create", "--filename", write(t, "node.yaml", fmt.Sprintf(`
apiVersion: v1
kind: Node
metadata: {name: %[1]s, labels: {kubernetes.io/hostname: %[1]s, topology.kubernetes.io/zone: %[1]s}}
status: {allocatable: {cpu: "32", memory: 128Gi, pods: "110"}, conditions: [{type: Ready, status: "True"}]}`, node)))
		c.kubectl("taint", "node", node, "node.kubernetes.io/not-ready-")
	}
	return c
}

func (c controlPlane) start(program string, args ...string) {
	log, err := os.Create(filepath.Join(c.TempDir(), program+".log"))
	must(c.T, err)
	defer log.Close()
	cmd := exec.Command(filepath.Join(c.programs, program), args...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(c.T, cmd.Start())
	c.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
		if text := read(c.T, log.Name()); c.Failed() {
			c.Logf("the log of %s ends:\n%s", program, text[max(0, len(text)-1000):])
		}
	})
}

// namespace makes one that admits only pods of the strictest standard.
func (c controlPlane) namespace(t *testing.T, name string) controlPlane {
	c.T, c.space = t, name
	c.kubectl("create", "namespace", name)
	c.kubectl("label", "namespace", name, "pod-security.kubernetes.io/enforce=restricted")
	return c
}

func (c controlPlane) command(program string, args ...string) (string, error) {
	cmd := exec.Command(program, append([]string{"--kubeconfig", c.kubeconfig, "--namespace", c.space}, args...)...)
	cmd.Env = []string{"HOME=" + filepath.Dir(c.kubeconfig)} // so that nothing of the user's names another cluster
	out, err := cmd.Output()
	if exit, ok := err.(*exec.ExitError); ok {
		err = fmt.Errorf("%s %s: %s", filepath.Base(program), args, exit.Stderr)
	}
	return string(out), err
}

func (c controlPlane) try(args ...string) (string, error) {
	return c.command(filepath.Join(c.programs, "kubectl"), args...)
}

func (c controlPlane) kubectl(args ...string) string {
	c.Helper()
	out, err := c.try(args...)
	must(c.T, err)
	return out
}

func (c controlPlane) install(values string, flags ...string) {
	c.Helper()
	_, err := c.command(helm, append([]string{"upgrade", "--install", "tollgate", "helm/tollgate", "--values", write(c.T, "values.yaml", values)}, flags...)...)
	must(c.T, err)
}

// evict asks as a drain does. With dryRun it only finds out whether that would be granted.
func (c controlPlane) evict(pod string, dryRun bool) error {
	path := "/api/v1/namespaces/" + c.space + "/pods/" + pod + "/eviction"
	if dryRun {
		path += "?dryRun=All"
	}
	_, err := c.try("create", "--raw", path, "--filename", write(c.T, "eviction.json", `{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "`+pod+`"}}`))
	return err
}

func (c controlPlane) want(object, fields, want string) {
	c.Helper()
	if got := c.kubectl("get", object, "--output", "jsonpath="+fields); got != want {
		c.Errorf("%s has %s = %q, and not %q", object, fields, got, want)
	}
}

func (c controlPlane) await(object, fields, want string) {
	c.Helper()
	c.until(fmt.Sprintf("%s has %s = %q", object, fields, want), func() bool {
		got, _ := c.try("get", object, "--output", "jsonpath="+fields)
		return got == want
	})
}

func (c controlPlane) until(what string, holds func() bool) {
	c.Helper()
	for end := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(end) {
			c.Fatal("it never came true that ", what)
		}
	}
}
