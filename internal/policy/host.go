package policy

import (
	"bytes"
	"errors"
	"net/netip"
)

// maxHost is the longest name that DNS allows.
const maxHost = 253

var errHost = errors.New("the host is not one name or one address, with or without a port")

// readHost gives rules the host in one spelling, so that API.example.com.:443 cannot slip past a rule
// for api.example.com. An IPv6 address keeps its brackets.
func (v *Verdict) readHost(host []byte) error {
	if isLowerWord(borrow(host), maxHost) && host[len(host)-1] != '.' { // most are in that spelling already
		v.facts.Host = borrow(host)
		return nil
	}
	if colon := bytes.LastIndexByte(host, ':'); colon >= 0 && len(bytes.TrimLeft(host[colon+1:], "0123456789")) == 0 {
		host = host[:colon]
	}
	host = bytes.TrimRight(host, ".")
	also := ""
	if len(host) > 0 && host[0] == '[' && host[len(host)-1] == ']' {
		// Go's servers take the brackets off any word, and so would route [api.example.com]:443 to api.example.com.
		if addr, err := netip.ParseAddr(borrow(host[1 : len(host)-1])); err != nil || !addr.Is6() {
			return errHost
		}
		also = "[:]"
	}
	if !isWord(borrow(host), maxHost, also) {
		return errHost
	}
	v.facts.Host = v.lowerCase(host)
	return nil
}

// lowerCase returns a copy that is good until the verdict is reused.
func (v *Verdict) lowerCase(word []byte) string {
	start := len(v.names)
	for _, b := range word {
		if 'A' <= b && b <= 'Z' {
			b += 'a' - 'A'
		}
		v.names = append(v.names, b)
	}
	return borrow(v.names[start:])
}
