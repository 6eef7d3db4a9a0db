package main

import (
	"context"
	"maps"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"time"

	core "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	auth "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tollgate/tollgate/client"
)

// A gate's listeners, as an event's Who names them.
const (
	byHTTP   = "HTTP"
	byStream = "the stream"
	byEnvoy  = "Envoy's protocol"
	byProxy  = "the gate's proxy"
	bySPOE   = "HAProxy"
)

// A namedWindow is what an answer says of one limit. Start is in Unix seconds, and is zero if the answer does not give it.
type namedWindow struct{ Limit, Start int64 }

// A line reaches one gate by each of its listeners.
type line struct {
	node
	stream  *client.Client
	envoy   *grpc.ClientConn
	proxies map[string]string // addresses, by listener
}

func dial(g node) *line {
	stream, err := client.New(client.Config{Gates: []client.Gate{{GRPC: g.GRPC}}})
	must(err)
	envoy, err := grpc.NewClient("passthrough:///"+g.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(err)
	return &line{g, stream, envoy, map[string]string{}}
}

func (l *line) close() {
	l.stream.Close()
	l.envoy.Close()
}

// ask sends the call that an event describes, whose facts are in its Values, and records the answer.
func (l *line) ask(e *Event, bearer string, timeout time.Duration) *Event {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	facts := e.Values
	headers := map[string]string{"authorization": "Bearer " + bearer, "tollgate-amount": facts["amount"], "tollgate-attr-t": facts["tag"], "tollgate-cost": costHeader(facts)}
	maps.DeleteFunc(headers, func(_, v string) bool { return v == "" })
	var h http.Header
	switch e.Node, e.Sent = l.Name, now(); e.Who {
	case byHTTP:
		maps.Copy(headers, map[string]string{"X-Forwarded-Method": facts["method"], "X-Forwarded-Uri": e.Path, "X-Forwarded-For": facts["ip"], "X-Forwarded-Host": facts["host"]})
		h, _ = exchange(e, "POST", l.HTTP+"/v1/check", headers, nil, timeout)
	case byStream:
		l.askByStream(ctx, e, bearer)
	case byEnvoy:
		h = l.askAsEnvoy(ctx, e, headers)
	default: // with a body, so that net/http never repeats it
		h, _ = exchange(e, facts["method"], "http://"+l.proxies[e.Who]+e.Path, headers, object{}, timeout)
	}
	if e.Got = now(); h != nil {
		e.Reason, e.ID, e.Named = h.Get("Tollgate-Reason"), h.Get("Tollgate-Decision-Id"), windowsIn(h)
		e.ticket = h.Get("Tollgate-Ticket")
		e.Version, _ = strconv.ParseUint(h.Get("Tollgate-Version"), 10, 64)
	}
	return record(e)
}

func (l *line) askByStream(ctx context.Context, e *Event, bearer string) {
	facts := e.Values
	call := client.Call{Key: bearer, Method: facts["method"], URI: e.Path, Host: facts["host"], IP: netip.MustParseAddr(facts["ip"])}
	if facts["amount"] != "" {
		call.Amount = new(number(facts["amount"]))
	}
	if facts["cost"] != "" {
		call.Cost = new(number(facts["cost"]))
	}
	if facts["tokens"] != "" {
		call.Meters = map[string]int64{"tokens": number(facts["tokens"])}
	}
	if facts["tag"] != "" {
		call.Attrs = map[string]string{"t": facts["tag"]}
	}
	a, err := l.stream.Check(ctx, call)
	if err != nil {
		return
	}
	if e.Status, e.Version, e.ID, e.Named = a.Reason.Status(), a.Version, a.DecisionID, map[string]namedWindow{}; !a.Allowed() {
		e.Reason = a.Reason.String()
	}
	e.ticket = a.Ticket
	for _, w := range a.Windows {
		e.Named[string(w.Name)] = namedWindow{int64(w.Limit), w.Start}
	}
}

func (l *line) askAsEnvoy(ctx context.Context, e *Event, headers map[string]string) http.Header {
	facts := e.Values
	reply, err := auth.NewAuthorizationClient(l.envoy).Check(ctx, &auth.CheckRequest{Attributes: &auth.AttributeContext{
		Source:  &auth.AttributeContext_Peer{Address: &core.Address{Address: &core.Address_SocketAddress{SocketAddress: &core.SocketAddress{Address: facts["ip"]}}}},
		Request: &auth.AttributeContext_Request{Http: &auth.AttributeContext_HttpRequest{Method: facts["method"], Path: e.Path, Host: facts["host"], Headers: headers}}}})
	if e.Status = int(reply.GetDeniedResponse().GetStatus().GetCode()); err == nil && reply.GetStatus().GetCode() == 0 {
		e.Status = 200
	}
	h := http.Header{}
	for _, o := range slices.Concat(reply.GetOkResponse().GetHeaders(), reply.GetOkResponse().GetResponseHeadersToAdd(), reply.GetDeniedResponse().GetHeaders()) {
		h.Set(o.Header.Key, o.Header.Value+string(o.Header.RawValue))
	}
	return h
}

var (
	limitItem  = regexp.MustCompile(`"([^"]+)";q=(\d+)`)
	windowItem = regexp.MustCompile(`([^,= ]+)=(\d+)`)
)

func windowsIn(h http.Header) map[string]namedWindow {
	named := map[string]namedWindow{}
	for _, item := range limitItem.FindAllStringSubmatch(h.Get("RateLimit-Policy"), -1) {
		named[item[1]] = namedWindow{Limit: number(item[2])}
	}
	for _, item := range windowItem.FindAllStringSubmatch(h.Get("Tollgate-Window"), -1) {
		named[item[1]] = namedWindow{named[item[1]].Limit, number(item[2])}
	}
	return named
}

// number returns zero for text that is none.
func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}
