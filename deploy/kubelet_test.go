package deploy

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
)

// A kubelet runs the pods of rendered StatefulSets without Kubernetes. Each is the image's own program, as the
// image's user, confined to the image's files and the pod's volumes. A loopback address stands for the pod's
// network and /etc/hosts for Services. Nothing here schedules, or enforces a policy or a budget.
type kubelet struct {
	*testing.T
	image   image
	network string            // the first three parts of each address
	hosts   map[string]string // addresses, by name
	pods    []*pod
}

func newKubelet(t *testing.T, image image) *kubelet {
	return &kubelet{T: t, image: image, network: fmt.Sprintf("127.%d.%d.", 100+rand.N(100), rand.N(256)), hosts: map[string]string{}}
}

func (k *kubelet) address(host string) string {
	if k.hosts[host] == "" {
		k.hosts[host] = fmt.Sprint(k.network, len(k.hosts)+1)
	}
	return k.hosts[host]
}

// An object has the fields of a ConfigMap, a Service and a StatefulSet that matter here.
type object struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct {
		Selector             map[string]any
		Replicas             int
		VolumeClaimTemplates []struct{ Metadata struct{ Name string } }
		Template             struct {
			Spec struct {
				TerminationGracePeriodSeconds int
				SecurityContext               struct{ RunAsUser int }
				Containers                    []container
				Volumes                       []volume
			}
		}
	}
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef     struct{ FieldPath string }
			SecretKeyRef struct{ Name, Key string }
		}
	}
	Ports []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts                                []struct{ Name, MountPath string }
	StartupProbe, LivenessProbe, ReadinessProbe probe
}

type probe struct {
	HTTPGet struct{ Path, Port, Scheme string }
}

type volume struct {
	Name      string
	ConfigMap struct{ Name string }
	Secret    struct{ SecretName string }
	Projected struct {
		Sources []struct {
			Secret struct {
				Name  string
				Items []struct{ Key, Path string }
			}
		}
	}
}

type pod struct {
	*kubelet
	name, ip, root string
	spec           container
	env            []string
	user           int
	grace          time.Duration
	cmd            *exec.Cmd
}

// apply makes the pods of a namespace, and does not start them. Each Secret is a folder of files.
func (k *kubelet) apply(namespace string, rendered []byte, secrets map[string]string) []*pod {
	var objects []object
	must(k.T, json.Unmarshal(rendered, &objects))
	configs, services := map[string]map[string]string{}, map[any]string{}
	for _, o := range objects {
		switch o.Kind {
		case "ConfigMap":
			configs[o.Metadata.Name] = o.Data
		case "Service":
			services[o.Spec.Selector["statefulset.kubernetes.io/pod-name"]] = o.Metadata.Name + "." + namespace + ".svc"
		}
	}
	before := len(k.pods)
	for _, o := range objects {
		for index := range o.Spec.Replicas {
			name, spec := fmt.Sprint(o.Metadata.Name, "-", index), o.Spec.Template.Spec
			p := &pod{
				kubelet: k, name: name + "." + namespace, root: k.TempDir(), spec: spec.Containers[0],
				user: spec.SecurityContext.RunAsUser, grace: time.Duration(spec.TerminationGracePeriodSeconds) * time.Second,
			}
			if services[name] != "" {
				p.ip = k.address(services[name])
			} else {
				p.ip = k.address(p.name + ".pod")
			}
			k.image.unpack(k.T, p.root)
			p.mount(spec.Volumes, configs, secrets)
			for _, claim := range o.Spec.VolumeClaimTemplates {
				p.mountClaim(claim.Metadata.Name)
			}
			p.setEnvironment(index, secrets)
			k.Cleanup(p.remove)
			k.pods = append(k.pods, p)
		}
	}
	return k.pods[before:]
}

func (p *pod) mount(volumes []volume, configs map[string]map[string]string, secrets map[string]string) {
	for _, m := range p.spec.VolumeMounts {
		for _, v := range volumes {
			if v.Name != m.Name {
				continue
			}
			for name, text := range configs[v.ConfigMap.Name] { // each pod listens on its own address, where it would on all
				p.put(m.MountPath+"/"+name, regexp.MustCompile(`(?m): :(\d+)$`).ReplaceAllString(text, ": "+p.ip+":$1"))
			}
			files, _ := os.ReadDir(secrets[v.Secret.SecretName])
			for _, f := range files {
				p.put(m.MountPath+"/"+f.Name(), read(p.T, filepath.Join(secrets[v.Secret.SecretName], f.Name())))
			}
			for _, source := range v.Projected.Sources {
				for _, item := range source.Secret.Items {
					p.put(m.MountPath+"/"+item.Path, read(p.T, filepath.Join(secrets[source.Secret.Name], item.Key)))
				}
			}
		}
	}
	must(p.T, os.Chmod(p.root+"/tmp", 0o555)) // the chart lets a pod write only to its volumes
}

// mountClaim gives the pod a folder that it can write to, and that outlasts it.
func (p *pod) mountClaim(name string) {
	for _, m := range p.spec.VolumeMounts {
		if m.Name == name {
			must(p.T, os.MkdirAll(p.root+m.MountPath, 0o755))
			must(p.T, os.Chmod(p.root+m.MountPath, 0o777|os.ModeSetgid)) // as fsGroup does
		}
	}
}

// makeReadOnly takes the right to write from all that is in a folder of the pod.
func (p *pod) makeReadOnly(folder string) (mend func()) {
	chmod := func(mode string) { _ = exec.Command("chmod", "-R", mode, p.root+folder).Run() } // a file may vanish meanwhile
	chmod("u-w,o-w")
	return func() { chmod("u+w") }
}

func (p *pod) put(path, text string) {
	must(p.T, os.MkdirAll(filepath.Dir(p.root+path), 0o755))
	must(p.T, os.WriteFile(p.root+path, []byte(text), 0o644))
}

func (p *pod) setEnvironment(index int, secrets map[string]string) {
	p.env = append(p.env, p.image.Config.Env...)
	var earlier []string
	for _, e := range p.spec.Env {
		value := strings.NewReplacer(earlier...).Replace(e.Value)
		if secret := e.ValueFrom.SecretKeyRef; secret.Name != "" {
			value = read(p.T, filepath.Join(secrets[secret.Name], secret.Key))
		} else if e.ValueFrom.FieldRef.FieldPath == "metadata.labels['apps.kubernetes.io/pod-index']" {
			value = fmt.Sprint(index)
		}
		p.env, earlier = append(p.env, e.Name+"="+value), append(earlier, "$("+e.Name+")", value)
	}
}

func (p *pod) start() {
	var hosts strings.Builder
	for name, address := range p.hosts {
		fmt.Fprintln(&hosts, address, name)
	}
	p.put("/etc/hosts", hosts.String())
	log, err := os.OpenFile(p.root+"/log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(p.T, err)
	defer log.Close()
	confined := &syscall.SysProcAttr{Chroot: p.root, Pdeathsig: syscall.SIGKILL, Credential: &syscall.Credential{Uid: uint32(p.user), Gid: uint32(p.user)}}
	if os.Getuid() != 0 { // then the image's user is this one, seen from a namespace
		confined.Cloneflags, confined.Credential = syscall.CLONE_NEWUSER, nil
		confined.UidMappings = []syscall.SysProcIDMap{{ContainerID: p.user, HostID: os.Getuid(), Size: 1}}
		confined.GidMappings = []syscall.SysProcIDMap{{ContainerID: p.user, HostID: os.Getgid(), Size: 1}}
	}
	program := p.image.Config.Entrypoint[0]
	cmd := &exec.Cmd{Path: program, Args: append([]string{program}, p.spec.Args...), Env: p.env, Dir: "/", Stderr: log, SysProcAttr: confined}
	if err = cmd.Start(); os.Getuid() != 0 && os.IsPermission(err) {
		p.Skip("this machine lets only root confine a process:", err)
	}
	must(p.T, err)
	p.cmd = cmd
}

// stop wants the program to end well within its grace period.
func (p *pod) stop() {
	cmd := p.cmd
	defer time.AfterFunc(p.grace, func() { cmd.Process.Kill() }).Stop()
	cmd.Process.Signal(syscall.SIGTERM)
	if err := cmd.Wait(); err != nil {
		p.Errorf("%s stopped with %v", p.name, err)
	}
}

func (p *pod) kill() {
	if p.cmd != nil {
		p.cmd.Process.Kill()
		p.cmd.Wait()
	}
}

func (p *pod) remove() {
	if p.kill(); p.Failed() {
		p.Logf("%s/log ends:\n%s", p.name, cluster.Node{Log: p.root + "/log"}.Tail(15))
	}
}

// Like Kubernetes, probes trust any certificate.
var probes = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

func (p *pod) passes(probe probe) bool {
	for _, port := range p.spec.Ports {
		if get := probe.HTTPGet; port.Name == get.Port {
			answer, err := probes.Get(fmt.Sprintf("%s://%s:%d%s", get.Scheme, p.ip, port.ContainerPort, get.Path))
			return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
		}
	}
	return false
}

func (p *pod) await(probe probe, passing bool) {
	p.Helper()
	eventually(p.T, fmt.Sprintf("%s of %s passes: %v", probe.HTTPGet.Path, p.name, passing), func() bool { return p.passes(probe) == passing })
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("it never came true that", what)
		}
	}
}
