package flood

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/lab/cluster"
)

const (
	adminConnections = 200 // to each keeper
	adminStreams     = 200 // on each connection
)

// statusOK is ":status: 200" in HPACK's static table.
var statusOK = []byte{0x88}

// prepareAdminRequests has the flood's tenant keep 40,000 of the cheapest requests in flight to every keeper.
func (f *Flood) prepareAdminRequests() {
	token := sync.OnceValues(func() (secret string, err error) {
		err = cluster.Retrying(context.Background(), func() error { // each try has a name of its own, since a secret is told only once
			r, err := f.Cluster.Admin(f.Cluster.Keepers()[0]).CreateToken(context.Background(), connect.NewRequest(&tollgatev1.CreateTokenRequest{
				Token: &tollgatev1.Token{Name: rand.Text(), Role: tollgatev1.Role_ROLE_TENANT, Tenant: f.Tenant},
			}))
			if err == nil {
				secret = r.Msg.Secret
			}
			return err
		})
		return secret, err
	})
	for _, k := range f.Cluster.Keepers() {
		for range adminConnections {
			f.workers = append(f.workers, func(ctx context.Context) error {
				secret, err := token()
				for err == nil && ctx.Err() == nil {
					f.askWhoAmI(ctx, k, secret)
				}
				return err
			})
		}
	}
}

// askWhoAmI sends requests until its connection ends. It writes the frames itself, since a stock
// client would need a goroutine for each request, and more cores than the keepers have.
func (f *Flood) askWhoAmI(ctx context.Context, k cluster.Keeper, token string) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(k.Admin, "http://"))
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	// A failed write shows as a failed read.
	out := bufio.NewWriter(conn)
	frames := http2.NewFramer(out, bufio.NewReader(conn))
	out.WriteString(http2.ClientPreface)
	frames.WriteSettings()
	frames.WriteSettingsAck()
	frames.WriteWindowUpdate(0, 1<<30)
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	headers := []hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":authority", Value: "keeper"},
		{Name: ":path", Value: tollgatev1connect.AdminServiceWhoAmIProcedure}, {Name: "authorization", Value: "Bearer " + token},
	}
	for stream := uint32(1); ; {
		for range adminStreams {
			block.Reset()
			for _, h := range headers {
				encoder.WriteField(h)
			}
			frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
			stream += 2
		}
		out.Flush()
		for owed := adminStreams; owed > 0; {
			frame, err := frames.ReadFrame()
			if err != nil {
				return
			}
			// Only successes count, so that a flood whose token is refused does not pass for one that got going.
			if h, ok := frame.(*http2.HeadersFrame); ok && bytes.HasPrefix(h.HeaderBlockFragment(), statusOK) {
				f.done.Add(1)
			}
			if h := frame.Header(); h.Type == http2.FrameRSTStream || h.StreamID != 0 && h.Flags.Has(http2.FlagDataEndStream) {
				owed--
			}
		}
	}
}
