// Package pki says who a node is. One authority signs a certificate for each
// node, and the certificate holds the node's name and role. Addresses are not
// in question, so a node may move or stand behind a proxy.
package pki

import (
	"crypto/x509"
	"fmt"
	"regexp"
	"strings"
)

// A Role is what a node may do. A gate is trusted with far less than a keeper.
type Role string

const (
	Keeper Role = "keeper"
	Gate   Role = "gate"
)

// KeeperHost is a host name in every keeper's certificate and in no gate's. It
// lets TLS check the chain in the ordinary way. Nobody resolves it.
const KeeperHost = "keeper.tollgate.invalid"

// An Identity is a node as its certificate describes it.
type Identity struct {
	Name string // "region/name"
	Role Role
	// Front is set for a gate that holds no quota. It is trusted with less than other gates: it cannot be a bank, or move units.
	Front bool
}

// frontTitle stands for the role in a front's certificate, so that a node which knows no fronts refuses it.
const frontTitle = "front"

func (id Identity) title() string {
	if id.Front {
		return frontTitle
	}
	return string(id.Role)
}

// Region returns the part of the name before the slash.
func (id Identity) Region() string { return Region(id.Name) }

func (id Identity) String() string { return id.title() + " " + id.Name }

// AnyGate stands after the slash in the name of a certificate that a region's gates share, as in "us-east/*".
const AnyGate = "*"

// Shared reports whether this is the identity of a certificate that a region's gates share.
func (id Identity) Shared() bool { return id.Role == Gate && id.Name == id.Region()+"/"+AnyGate }

// Covers reports whether the holder of a certificate with this identity may act as node.
func (id Identity) Covers(node Identity) bool {
	if id.Shared() {
		return node.Role == Gate && node.Front == id.Front && node.Region() == id.Region() && CheckName(node.Name) == nil
	}
	return node == id
}

// Region returns the region of the node called name.
func Region(name string) string {
	region, _, _ := strings.Cut(name, "/")
	return region
}

var nodeName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,30}/[a-z0-9][a-z0-9._-]{0,31}$`)

// CheckName reports whether a node may be called name.
func CheckName(name string) error {
	if !nodeName.MatchString(name) {
		return fmt.Errorf("%q is not a node's name: write region/name in lower case, as in us-east/keeper-0", name)
	}
	return nil
}

// IdentityOf reads the identity in a certificate, which the caller has verified.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	id := Identity{Name: cert.Subject.CommonName, Role: Role(strings.Join(cert.Subject.OrganizationalUnit, ","))}
	if id.Role == frontTitle {
		id.Role, id.Front = Gate, true
	}
	if err := id.check(); err != nil {
		return Identity{}, fmt.Errorf("not a node's certificate: %w", err)
	}
	return id, nil
}

func (id Identity) check() error {
	if id.Role != Keeper && id.Role != Gate {
		return fmt.Errorf("the role %q is neither keeper nor gate", id.Role)
	}
	if id.Shared() {
		return CheckName(id.Region() + "/gate")
	}
	return CheckName(id.Name)
}
