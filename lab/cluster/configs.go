package cluster

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tollgate/tollgate/internal/cli/setup"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/wan"
)

// Tuning changes settings of every node, where it is not nil.
type Tuning struct {
	Keeper func(*config.Keeper)
	Gate   func(*config.Gate)
}

// WithoutGateData returns a tuning by which gates also keep no copy of the policy on disk.
func (t Tuning) WithoutGateData() Tuning {
	return Tuning{Keeper: t.Keeper, Gate: func(g *config.Gate) {
		if g.Data = ""; t.Gate != nil {
			t.Gate(g)
		}
	}}
}

// A node's folder is named after it and holds all that it needs, by relative
// paths, so it can be copied to another machine.
func newNode(dir, name string) Node {
	return Node{Name: name, Config: filepath.Join(dir, name, "config.yaml"), Log: filepath.Join(dir, name, "log")}
}

func (n Node) file(name string) string { return filepath.Join(filepath.Dir(n.Config), name) }

const dataFolder = "data"

var tlsFiles = config.TLS{CA: "ca.pem", Cert: "cert.pem", Key: "key.pem"}

// writeConfigs gives c its admin token, and each node its config and
// certificate. reach says at which address a region finds a keeper.
func (c *Cluster) writeConfigs(dir string, tune Tuning, reach func(region string, k Keeper) (string, error)) error {
	ca, err := pki.OpenAuthority(filepath.Join(dir, "ca.pem"), filepath.Join(dir, "ca-key.pem"))
	if err != nil {
		return err
	}
	if c.AdminToken, err = setup.Token(filepath.Join(dir, "admin-token")); err != nil {
		return err
	}
	var errs []error
	for _, r := range c.Regions {
		book, err := c.addressBook(r.Name, reach)
		if err != nil {
			return err
		}
		for _, k := range r.Keepers {
			errs = append(errs, k.certify(ca, pki.Identity{Name: k.Name, Role: pki.Keeper}), c.keeperConfig(k, book, tune).Save(k.Config))
		}
		for _, g := range r.Gates {
			errs = append(errs, g.certify(ca, pki.Identity{Name: g.Name, Role: pki.Gate, Front: g.Front}), c.gateConfig(g, book, tune).Save(g.Config))
		}
	}
	return errors.Join(errs...)
}

func (c *Cluster) addressBook(region string, reach func(string, Keeper) (string, error)) ([]config.Peer, error) {
	var book []config.Peer
	for _, r := range c.Regions {
		for i, k := range r.Keepers {
			address, err := reach(region, k)
			if err != nil {
				return nil, err
			}
			book = append(book, config.Peer{Name: k.Name, Address: address, Standby: i > 0})
		}
	}
	return book, nil
}

func (c *Cluster) keeperConfig(k Keeper, book []config.Peer, tune Tuning) config.Keeper {
	cfg := config.Keeper{
		Name: k.Name, Data: dataFolder, Listen: k.Listen, Admin: strings.TrimPrefix(k.Admin, "http://"),
		AdminTokenSHA256: config.HashToken(c.AdminToken), TLS: tlsFiles, Keepers: slices.Clone(book), Plaintext: true,
	}
	if tune.Keeper != nil {
		tune.Keeper(&cfg)
	}
	return cfg
}

func (c *Cluster) gateConfig(g Gate, book []config.Peer, tune Tuning) config.Gate {
	distance := func(p config.Peer) int64 {
		return int64(wan.Normal.RoundTrip(pki.Region(g.Name), pki.Region(p.Name)))
	}
	nearestFirst := slices.SortedStableFunc(slices.Values(book), func(a, b config.Peer) int {
		return cmp.Compare(distance(a), distance(b))
	})
	cfg := config.Gate{
		Name: g.Name, Front: g.Front, Data: dataFolder, HTTP: strings.TrimPrefix(g.HTTP, "http://"), GRPC: g.GRPC,
		TLS: tlsFiles, Keepers: nearestFirst, TrustFacts: true, Plaintext: true, DrainDelay: setup.DrainDelay,
	}
	if tune.Gate != nil {
		tune.Gate(&cfg)
	}
	return cfg
}

func (n Node) certify(ca *pki.Authority, id pki.Identity) error {
	creds, err := ca.Issue(id)
	if err != nil {
		return err
	}
	return creds.Save(n.file(tlsFiles.CA), n.file(tlsFiles.Cert), n.file(tlsFiles.Key))
}
