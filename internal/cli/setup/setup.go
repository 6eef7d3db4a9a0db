// Package setup writes the files that a new cluster starts from: an authority,
// a root token, and a folder for each node.
package setup

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/textfile"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A Plan lists the nodes of a cluster. The first keeper of each region votes.
type Plan struct {
	Keepers []Keeper
	Gates   []Gate
	Data    string // each keeper's data folder, if it is not beside its config
}

// A Keeper is reached at Host.
type Keeper struct{ Name, Host, Port, AdminPort string }

// A Gate listens on two addresses.
type Gate struct {
	Name, HTTP, GRPC string
	DrainDelay       time.Duration
	Front            bool
}

// DrainDelay is what the gates of a deployment are given. It is ten health checks of the sample
// Envoy config, which has to notice a gate that is stopping.
const DrainDelay = time.Second

// Written says what Write did, and what an operator needs to reach the cluster.
type Written struct {
	Configs   []string `json:"configs"` // those that are new
	Admin     []string `json:"admin"`
	CA        string   `json:"ca"`
	TokenFile string   `json:"tokenFile"`
}

// Paths in a config start from its own folder, so the folder can be copied anywhere.
var files = config.TLS{CA: "ca.pem", Cert: "cert.pem", Key: "key.pem"}

// folderOf names a node's folder. All of a region's gates may share one, and so may all of its fronts.
func folderOf(id pki.Identity) string {
	switch {
	case !id.Shared():
		return id.Name
	case id.Front:
		return id.Region() + "/fronts"
	}
	return id.Region() + "/gates"
}

func (g Gate) identity() pki.Identity {
	return pki.Identity{Name: g.Name, Role: pki.Gate, Front: g.Front}
}

// Write writes what the plan needs under dir. It replaces nothing, so that it can add nodes later.
func (p Plan) Write(dir string) (Written, error) {
	w := Written{CA: filepath.Join(dir, "ca.pem"), TokenFile: filepath.Join(dir, "token")}
	if err := p.check(); err != nil {
		return w, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return w, err
	}
	ca, err1 := pki.OpenAuthority(w.CA, filepath.Join(dir, "ca.key"))
	token, err2 := Token(w.TokenFile)
	if err := errors.Join(err1, err2); err != nil {
		return w, err
	}
	if err := p.checkToken(dir, token); err != nil {
		return w, err
	}
	node := func(id pki.Identity, save func(string) error, hosts ...string) {
		folder := filepath.Join(dir, folderOf(id))
		path := filepath.Join(folder, string(id.Role)+".yaml")
		if err1 != nil || exists(path) {
			return
		}
		var creds *pki.Credentials
		creds, err1 = ca.Issue(id, hosts...)
		if err1 == nil {
			err1 = errors.Join(creds.Save(filepath.Join(folder, files.CA), filepath.Join(folder, files.Cert), filepath.Join(folder, files.Key)), save(path))
			w.Configs = append(w.Configs, path)
		}
	}
	for _, k := range p.Keepers {
		node(pki.Identity{Name: k.Name, Role: pki.Keeper}, p.keeper(k, token).Save, k.Host)
		w.Admin = append(w.Admin, "https://"+net.JoinHostPort(k.Host, k.AdminPort))
	}
	for _, g := range p.Gates {
		node(g.identity(), p.gate(g).Save)
	}
	return w, err1
}

func (p Plan) check() error {
	var names []string
	for _, k := range p.Keepers {
		names = append(names, k.Name)
	}
	for _, g := range p.Gates {
		names = append(names, folderOf(g.identity()))
	}
	for i, name := range names {
		if err := pki.CheckName(name); err != nil {
			return err
		} else if slices.Contains(names[:i], name) {
			return fmt.Errorf("two nodes are called %s", name)
		}
	}
	return nil
}

// checkToken refuses to give a new keeper another root token than those beside it have, since one of the two has been replaced.
func (p Plan) checkToken(dir, token string) error {
	if !slices.ContainsFunc(p.Keepers, func(k Keeper) bool { return !exists(filepath.Join(dir, k.Name, "keeper.yaml")) }) {
		return nil
	}
	configs, _ := fs.Glob(os.DirFS(dir), "*/*/keeper.yaml") // the pattern is well formed
	for _, name := range configs {
		path := filepath.Join(dir, name)
		var k config.Keeper
		source, err := textfile.ReadFile(path)
		if err == nil {
			err = config.Decode(source, &k)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		} else if k.AdminTokenSHA256 != "" && !strings.EqualFold(k.AdminTokenSHA256, config.HashToken(token)) {
			return fmt.Errorf("%s has another root token than %s, so a new keeper could get one that was replaced: put the present token in that file, and its hash in each keeper.yaml",
				path, filepath.Join(dir, "token"))
		}
	}
	return nil
}

func (p Plan) peers() (peers []config.Peer) {
	voted := map[string]bool{}
	for _, k := range p.Keepers {
		peers = append(peers, config.Peer{Name: k.Name, Address: net.JoinHostPort(k.Host, k.Port), Standby: voted[pki.Region(k.Name)]})
		voted[pki.Region(k.Name)] = true
	}
	return peers
}

func (p Plan) keeper(k Keeper, token string) config.Keeper {
	bind := "" // every interface, since Host may be a name or lie behind NAT
	if net.ParseIP(k.Host).IsLoopback() {
		bind = k.Host
	}
	return config.Keeper{
		Name: k.Name, Data: cmp.Or(p.Data, "data"), Listen: net.JoinHostPort(bind, k.Port), Admin: net.JoinHostPort(bind, k.AdminPort),
		AdminTokenSHA256: config.HashToken(token), AdminTLS: &config.KeyPair{Cert: files.Cert, Key: files.Key},
		TLS: files, Keepers: p.peers(),
	}
}

func (p Plan) gate(g Gate) config.Gate {
	far := func(k config.Peer) bool { return pki.Region(k.Name) != pki.Region(g.Name) }
	near := func(k config.Peer) bool { return !far(k) }
	keepers := append(slices.DeleteFunc(p.peers(), far), slices.DeleteFunc(p.peers(), near)...)
	return config.Gate{Name: g.Name, Front: g.Front, Data: "data", HTTP: g.HTTP, GRPC: g.GRPC, DrainDelay: g.DrainDelay, TLS: files, Keepers: keepers}
}

// Token returns the root token that is kept in a file, making one if there is none.
func Token(file string) (string, error) {
	if exists(file) {
		b, err := textfile.ReadFile(file)
		return strings.TrimSpace(string(b)), err
	}
	token := "tga_" + strings.ToLower(rand.Text())
	return token, os.WriteFile(file, []byte(token+"\n"), 0o600)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
