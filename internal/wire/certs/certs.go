// Package certs holds a running node's certificates. It can read them again, and reports when they expire.
package certs

import (
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A Set is a node's credentials among nodes, and the certificate that it shows to users if it has one.
type Set struct {
	Node *pki.Credentials

	loadNode func() (*pki.Credentials, error)
	setting  string // the public certificate's name in the config
	files    *config.KeyPair
	public   atomic.Pointer[tls.Certificate]
}

// Load reads a node's credentials with loadNode, and its public certificate from files, which may be nil.
func Load(loadNode func() (*pki.Credentials, error), setting string, files *config.KeyPair) (*Set, error) {
	s := &Set{loadNode: loadNode, setting: setting, files: files}
	node, public, err := s.read()
	if err != nil {
		return nil, err
	}
	s.Node = node
	s.public.Store(public)
	return s, nil
}

// Reload reads the files again, and uses all of them or none. Connections that are open keep what they began with, unless their peer's key is now revoked.
func (s *Set) Reload() error {
	node, public, err := s.read()
	if err == nil {
		s.Node.Replace(node)
		s.public.Store(public)
	}
	return err
}

func (s *Set) read() (*pki.Credentials, *tls.Certificate, error) {
	node, err := s.loadNode()
	if err != nil || s.files == nil {
		return node, nil, err
	}
	public, err := pki.LoadKeyPair(s.files.Cert, s.files.Key)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", s.setting, err)
	}
	return node, &public, nil
}

// Public returns a new configuration for a listener that faces users, or nil if the node has no certificate for one.
func (s *Set) Public() *tls.Config {
	if s.files == nil {
		return nil
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.public.Load(), nil }}
}

var expiryMetric = prometheus.NewDesc("tollgate_certificate_expiry_timestamp_seconds",
	"When a certificate that is in use expires, in Unix time.", []string{"certificate"}, nil)

// Describe makes a Set a prometheus.Collector.
func (s *Set) Describe(out chan<- *prometheus.Desc) { out <- expiryMetric }

// Collect reports when each certificate expires, under the name of its setting.
func (s *Set) Collect(out chan<- prometheus.Metric) {
	report := func(setting string, expires time.Time) {
		out <- prometheus.MustNewConstMetric(expiryMetric, prometheus.GaugeValue, float64(expires.Unix()), setting)
	}
	own, authority := s.Node.Expiry()
	report("tls.cert", own)
	report("tls.ca", authority)
	if public := s.public.Load(); public != nil {
		report(s.setting+".cert", public.Leaf.NotAfter)
	}
}
