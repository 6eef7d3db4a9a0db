package envoy

import (
	"sync"

	accesslogv3 "github.com/envoyproxy/go-control-plane/envoy/service/accesslog/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/internal/gate/front/rpc"
	"github.com/tollgate/tollgate/internal/gate/front/settle"
)

// LogName is the full name of the method to which Envoy streams its access log.
const LogName = accesslogv3.AccessLogService_StreamAccessLogs_FullMethodName

// An entry of the log has a call's ticket in the metadata that the check left, and its cost in that of envoy.yaml's script.
const (
	checksMetadata, ticketKey = "envoy.filters.http.ext_authz", "ticket"
	scriptsMetadata           = "tollgate"
)

var costKeys = [...]string{"cost", "trailing_cost"}

var (
	errUntrusted = status.Error(codes.PermissionDenied, settle.Untrusted)
	errNoLog     = status.Error(codes.InvalidArgument, "the message is not a well-formed StreamAccessLogsMessage")
)

// LogMethod settles calls from Envoy's access log. That alone hears of every call's end, even if its caller has gone.
// Envoy awaits no answer to an entry, so the courier retries.
func LogMethod(courier *settle.Courier, trustFacts bool) rpc.Method {
	return rpc.Method{Stream: true, Open: func(call *rpc.Call) (rpc.Handler, error) {
		if !trustFacts {
			return nil, errUntrusted
		}
		return &accessLog{call: call, courier: courier}, nil
	}}
}

type accessLog struct {
	call    *rpc.Call
	courier *settle.Courier
	ended   sync.Once
}

func (l *accessLog) Message(msg []byte, _ bool) {
	var m accesslogv3.StreamAccessLogsMessage
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(msg, &m) != nil {
		l.Finish(errNoLog)
		return
	}
	var bills []*settle.Bill
	for _, entry := range m.GetHttpLogs().GetLogEntry() {
		metadata := entry.GetCommonProperties().GetMetadata().GetFilterMetadata()
		b := l.courier.Open([]byte(metadata[checksMetadata].GetFields()[ticketKey].GetStringValue()))
		b.Status = int(entry.GetResponse().GetResponseCode().GetValue())
		for _, key := range costKeys {
			if text, ok := metadata[scriptsMetadata].GetFields()[key]; ok {
				b.AddCost([]byte(text.GetStringValue()))
			}
		}
		bills = append(bills, &b)
	}
	settle.SendAll(bills...)
}

func (l *accessLog) Finish(err error) {
	l.ended.Do(func() {
		if err == nil {
			l.call.Send(nil) // the response, which has no fields
		}
		l.call.End(err)
		l.call.FlushNow()
	})
}
