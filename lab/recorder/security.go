package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// overreach has each role try what it may not do.
func (p *player) overreach(ctx context.Context) {
	const forbid = `forbid (principal, action, resource) when { resource.path == "/never" };`
	p.apply(p.Token, nil, putTenant("tame"), putKey("tame:k"), object{"reserveScope": object{"scope": "reserved"}},
		object{"putKey": object{"id": keyID("tame:scoped"), "tenant": "tame", "scopes": []string{"reserved"}}},
		object{"putLimit": object{"tenant": "tame", "name": "api", "limit": 5, "windowSeconds": 60}},
		object{"putRule": object{"tenant": "tame", "id": "operators", "cedar": forbid}},
		object{"putRule": object{"id": "for-all", "cedar": fmt.Sprintf(`permit (principal == Key::%q, action, resource);`, keyID("tame:named"))}})
	suspension := p.apply(p.Token, nil, object{"suspendTenant": object{"id": "tame"}})
	type attempt struct {
		role, method string
		body         object
	}
	var attempts []attempt
	for _, change := range []object{
		{"resumeTenant": object{"id": "tame"}}, {"putTenant": object{"id": "tame", "plan": ""}}, {"deleteLimit": object{"tenant": "tame", "name": "api"}},
		{"putLimit": object{"tenant": "tame", "name": "api", "limit": 500, "windowSeconds": 60}}, {"putPlan": object{"id": "mine"}},
		{"deleteRule": object{"tenant": "tame", "id": "operators"}}, {"putRule": object{"tenant": "tame", "id": "operators", "cedar": forbid, "shadow": true}},
		{"deleteRule": object{"id": "for-all"}}, {"putRule": object{"tenant": "doors", "id": "mine", "cedar": forbid}}, {"releaseScope": object{"scope": "reserved"}},
		{"putKey": object{"id": keyID("tame:new"), "tenant": "tame", "scopes": []string{"reserved"}}}, putKey("tame:named"), putKey("doors:mine"),
		{"putKey": object{"id": keyID("tame:scoped"), "tenant": "tame"}}, {"putKey": object{"id": keyID(steadyKey), "tenant": "tame"}},
		{"putKey": object{"id": keyID("tame:heir"), "tenant": "tame", "replaces": keyID(steadyKey)}},
		{"revokeKey": object{"id": keyID(steadyKey)}}, {"expireKey": object{"id": keyID(steadyKey), "expiresAt": "2020-01-01T00:00:00Z"}},
	} {
		attempts = append(attempts, attempt{"TENANT", "Apply", object{"changes": []object{change}}})
	}
	tokens := map[string]string{}
	for _, role := range []string{"TENANT", "READ", "REVOKE", "ON_CALL"} {
		tokens[role] = p.createToken("ROLE_"+role, map[string]string{"TENANT": "tame"}[role])
		attempts = append(attempts, attempt{role, "Apply", object{"changes": []object{putTenant("mine")}}}, attempt{role, "ReopenLimits", object{"tenant": "tame"}},
			attempt{role, "CreateToken", object{"token": object{"name": "mine", "role": "ROLE_ADMIN"}}}, attempt{role, "Undo", object{"version": suspension}},
			attempt{role, "Vouch", object{}}, attempt{role, "RemoveMember", object{"name": p.keepers[0].Name}})
	}
	attempts = append(attempts, attempt{"TENANT", "ListUsage", object{"tenant": "doors"}}, attempt{"TENANT", "Status", object{}}, attempt{"REVOKE", "ListTenants", object{}}, attempt{"nobody", "Status", object{}})
	every(ctx, 150*time.Millisecond, func() {
		a := pick(attempts)
		e := &Event{Who: a.role, ID: fmt.Sprint(a.method, a.body)}
		if p.admin(e, pick(p.keepers), tokens[a.role], a.method, a.body, nil, 5*time.Second); decided(e) {
			expect(map[bool]string{true: "D63 a tenant's token changes only its own keys and rules", false: "D62 no other role does more than it may"}[a.role == "TENANT"], e.Status != 200, e)
		}
	})
}

// intrude tries to open a link to a keeper with no certificate, and with a gate's over TLS 1.2.
func (p *player) intrude(ctx context.Context) {
	dir := filepath.Dir(p.gates[0].Config)
	stolen, err := tls.LoadX509KeyPair(filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem"))
	must(err)
	lane := []string{"tollgate/1/proof"}
	// Were the lane's name wrong, every stranger would be refused for that alone.
	conn, err := tls.Dial("tcp", p.keepers[0].Listen, &tls.Config{InsecureSkipVerify: true, NextProtos: lane, Certificates: []tls.Certificate{stolen}})
	if expect("the lane that a stranger asks for is one that a gate can open", err == nil && conn.ConnectionState().NegotiatedProtocol == lane[0], &Event{Text: fmt.Sprint(err)}); err == nil {
		conn.Close()
	}
	every(ctx, time.Second, func() {
		k, cfg := pick(p.keepers), pick([]*tls.Config{{InsecureSkipVerify: true}, {InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12, Certificates: []tls.Certificate{stolen}}})
		cfg.NextProtos = lane
		bounded, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		conn, err := (&tls.Dialer{Config: cfg}).DialContext(bounded, "tcp", k.Listen)
		if err == nil {
			defer conn.Close()
			if *profile == "thief" && conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Equal(stolen.Leaf) {
				return // this is our own thief, in a dead keeper's place
			}
		}
		if err == nil && cfg.MaxVersion == 0 {
			conn.SetDeadline(time.Now().Add(20 * time.Second))
			_, err = conn.Read(make([]byte, 1)) // in TLS 1.3 the refusal comes after the client's handshake has ended
			if *profile == "none" {             // a keeper that took the link, and then closed it for its silence, would pass the other check
				expect("D66 a stranger is refused by TLS itself", strings.Contains(fmt.Sprint(err), "remote error: tls"), &Event{Node: k.Name, Text: fmt.Sprint(err)})
			}
		}
		expect("D66 a stranger opens no link", err != nil && (conn == nil || !os.IsTimeout(err)), &Event{Node: k.Name, Text: fmt.Sprint(err)})
	})
}

// reload sends every node SIGHUP, with a bad certificate and then with the good one. It also rotates the decision logs.
func (c *cluster) reload() {
	live := open(c.dir)
	for _, n := range append(live.keepers, live.gates...) {
		dir := filepath.Dir(n.Config)
		good, err := os.ReadFile(filepath.Join(dir, "cert.pem"))
		must(err)
		os.Rename(filepath.Join(dir, "decisions"), filepath.Join(dir, fmt.Sprint("decisions.", now())))
		for _, text := range [][]byte{good[:len(good)/2], good} {
			must(os.WriteFile(filepath.Join(dir, "cert.pem"), text, 0o600))
			syscall.Kill(n.Pid, syscall.SIGHUP)
			time.Sleep(100 * time.Millisecond)
		}
	}
	record(&Event{Kind: "fault", Reason: "reload", Node: "all", Sent: now(), Got: now()})
}

var wholeToken = regexp.MustCompile(`tgs_[0-9a-f]{56}`)

// searchDisks looks for secrets in all that the nodes have written or show, and counts the lines of the decision logs.
func (p *player) searchDisks() {
	os.Remove(p.dir + "/backup")
	p.cli(program, "backup", p.dir+"/backup")
	secrets := append([]string{p.Token, steadyKey, sessionKey, frontKey, "doors:hot", "imported0:"}, p.secrets...)
	const prefix, telling = "tgs_", 24
	sessions := map[string]bool{}
	eventsMu.Lock()
	for _, e := range events {
		if e.Kind == "start" && e.Status == 201 {
			sessions[e.Text[len(prefix):][:telling]] = true
		}
	}
	eventsMu.Unlock()
	search := func(place string, data []byte) {
		const name = "D65 no secret is on a disk, or in a backup, a log or a metric"
		for _, secret := range secrets {
			expect(name, !bytes.Contains(data, []byte(secret)), &Event{Path: place, Key: secret})
		}
		expect(name, !wholeToken.Match(data), &Event{Path: place, Key: prefix}) // even of a session whose answer was lost
		for rest := range bytes.SplitSeq(data, []byte(prefix)) {
			expect(name, !sessions[string(rest[:min(telling, len(rest))])], &Event{Path: place, Key: prefix})
		}
	}
	backup, _ := os.ReadFile(p.dir + "/backup")
	search("backup", backup)
	for _, n := range append(p.keepers[:len(p.keepers):len(p.keepers)], p.gates...) {
		logged := &Event{Kind: "logged", Node: n.Name, Sent: now(), Got: now()}
		filepath.WalkDir(filepath.Dir(n.Config), func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path)
			if search(path, data); strings.HasPrefix(filepath.Base(path), "decisions") {
				logged.Limit += int64(bytes.Count(data, []byte(`"bill-`)))
			}
			return nil
		})
		_, metrics := exchange(new(Event), "GET", n.Admin+n.HTTP+"/metrics", nil, nil, 5*time.Second)
		search(n.Name+" metrics", metrics)
		for line := range strings.Lines(string(metrics)) {
			if text, ok := strings.CutPrefix(line, "tollgate_gate_decision_log_dropped_total "); ok {
				logged.Left, _ = strconv.ParseInt(strings.TrimSpace(text), 10, 64)
			}
		}
		record(logged)
	}
}

// judgeDecisionLogs compares a gate's lines for the billed tenants, and the lines that it says it dropped, with its answers.
func (c *checker) judgeDecisionLogs() {
	answered := group(where(c.by["check"], func(e *Event) bool { return e.Who == "bill" && e.Status == 200 }), func(e *Event) string { return e.Node })
	for _, e := range c.by["logged"] {
		if n := int64(len(answered[e.Node])); n > 0 && !c.struck(e.Node, 0, 1<<62, "kill") {
			c.test("D78 the decision log loses no line uncounted, to a rotation or a clean stop", e.Limit+e.Left >= n, 0, fmt.Sprint(n, " were answered"), e)
		}
	}
}
