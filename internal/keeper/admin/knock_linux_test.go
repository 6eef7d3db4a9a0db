package admin

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// The command's handshake is held up half way, as by distance, while strangers at its own address each send a whole hello.
// Nothing here has a timeout, so a busy machine changes nothing.
func TestAFloodOfHellosDoesNotPushOutACommandThatHasTheAuthority(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := pki.NewAuthority()
	check(err)
	creds, err := authority.Issue(pki.Identity{Name: "a/keeper", Role: pki.Keeper}, "127.0.0.1")
	check(err)
	dir := t.TempDir()
	ca, cert, key := filepath.Join(dir, "ca"), filepath.Join(dir, "cert"), filepath.Join(dir, "key")
	check(creds.Save(ca, cert, key))
	pair, err := tls.LoadX509KeyPair(cert, key)
	check(err)
	port, err := Listen(config.Keeper{Admin: "127.0.0.1:0"}, &tls.Config{Certificates: []tls.Certificate{pair}}, creds.HearsOperator)
	check(err)
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/proto")
	})}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go server.Serve(port)
	defer server.Close()
	dial := func() (net.Conn, *bufio.Reader) {
		conn, err := net.Dial("tcp", port.Addr().String())
		check(err)
		t.Cleanup(func() { conn.Close() })
		return conn, bufio.NewReader(conn)
	}

	relay, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer relay.Close()
	client, err := adminclient.New(adminclient.Options{Addresses: []string{"https://" + relay.Addr().String()}, CA: ca})
	check(err)
	answered := make(chan error, 1)
	go func() {
		_, err := client.Keeper().WhoAmI(t.Context(), connect.NewRequest(new(v1.WhoAmIRequest)))
		answered <- err
	}()
	near, err := relay.Accept()
	check(err)
	defer near.Close()
	far, fromKeeper := dial()
	go io.Copy(far, near)
	_, err = fromKeeper.Peek(1) // the keeper has read the hello
	check(err)

	ours, theirs := net.Pipe()
	defer theirs.Close()
	go tls.Client(ours, &tls.Config{ServerName: "keeper", NextProtos: []string{"h2"}, CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake()
	hello := make([]byte, 16<<10)
	n, err := theirs.Read(hello)
	check(err)
	var strangers []*bufio.Reader
	for range 1100 {
		conn, answer := dial()
		conn.Write(hello[:n])
		answer.Peek(1)
		strangers = append(strangers, answer)
	}
	io.Copy(io.Discard, strangers[0]) // until it has been pushed out

	go func() {
		io.Copy(near, fromKeeper)
		near.Close()
	}()
	if err := <-answered; err != nil {
		t.Errorf("the command was pushed out: %v", err)
	}
}
