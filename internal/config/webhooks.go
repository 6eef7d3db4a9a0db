package config

import "net/netip"

// Webhooks says where a keeper may post events. Give every keeper the same, since whichever leads does the posting.
type Webhooks struct {
	// AllowPrivate lists private networks that a webhook may lead to, by https or by plain http. It is empty by default, for
	// the reason that JWKS gives. List your receivers' network, and no more. See journal/decisions/events.md.
	AllowPrivate []netip.Prefix `yaml:"allow_private,omitempty"`

	// CA is a file of certificate authorities to trust beside the system's.
	CA string `yaml:"ca,omitempty"`
}

func (f *file) webhooks(w *Webhooks) {
	if w.CA != "" {
		f.path("webhooks.ca", &w.CA, "name a file of certificates")
	}
}
