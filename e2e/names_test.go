package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/tollgate/tollgate/lab/port"
)

// nameServer starts a DNS server that gives every name one address, and returns where it listens.
func (w world) nameServer(address *atomic.Pointer[netip.Addr]) string {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	w.must(err)
	w.Cleanup(func() { conn.Close() })
	go func() {
		for packet := make([]byte, 1500); ; {
			n, from, err := conn.ReadFrom(packet)
			if err != nil {
				return
			}
			var m dnsmessage.Message
			if m.Unpack(packet[:n]) != nil || len(m.Questions) != 1 {
				continue
			}
			m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
			if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
				m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class, TTL: 1}, Body: &dnsmessage.AResource{A: address.Load().As4()}}}
			}
			answer, _ := m.Pack()
			conn.WriteTo(answer, from)
		}
	}()
	return conn.LocalAddr().String()
}

// A gate comes back at another address, as a pod does. Traefik can use only the machine's own DNS server, so its config is edited instead.
func TestProxiesFollowAGateToAnotherAddress(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		reserved, err := port.Reserve("")
		w.must(err)
		defer reserved.Release()
		number := netip.MustParseAddrPort(reserved.Address()).Port()
		var address atomic.Pointer[netip.Addr]
		gateAt := func(host string) (stop func()) {
			at := netip.AddrPortFrom(netip.MustParseAddr(host), number)
			listener, err := net.Listen("tcp", at.String())
			w.must(err)
			gate := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				allowAll(rw, r)
				rw.Header().Set("Tollgate-Tenant", host)
			})}}
			gate.Start()
			address.Store(new(at.Addr()))
			return gate.Close
		}
		stop := gateAt("127.0.0.2")
		dns, name := w.nameServer(&address), fmt.Sprint("gates.test:", number)
		listed := name
		if s.name == "traefik" || strings.HasPrefix(s.name, "nginx") {
			listed = fmt.Sprint("127.0.0.2:", number)
		}
		p := s.start(w, []string{listed}, switchedOn("dns"), strings.NewReplacer(
			"gates.example:7480", name, "127.0.0.53", dns, // nginx
			"\tdial_timeout 1s\n", "\tdial_timeout 1s\n\tresolvers udp/"+dns+"\n", // Caddy
			"parse-resolv-conf", "nameserver test "+dns, "init-addr libc,none", "init-addr none", // HAProxy
		).Replace)
		reaches := func(host string) {
			w.eventually(func() error {
				a := p.raw("GET", "/", as(newKey()), "")
				if e, _ := reached(a); e.Header.Get("Tollgate-Tenant") != host {
					return fmt.Errorf("with the gate at %s, got %v\n%s", host, a, p.log.Tail(5))
				}
				return nil
			})
		}
		reaches("127.0.0.2")
		stop()
		defer gateAt("127.0.0.3")()
		if s.name == "traefik" {
			config := filepath.Join(filepath.Dir(p.log.Log), filepath.Base(s.config))
			text, err := os.ReadFile(config)
			w.must(err)
			w.must(os.WriteFile(config, []byte(strings.ReplaceAll(string(text), "127.0.0.2:", "127.0.0.3:")), 0o644))
		}
		reaches("127.0.0.3")
	})
}
