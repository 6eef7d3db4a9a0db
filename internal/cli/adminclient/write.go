package adminclient

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// An Outcome is what became of a write.
type Outcome string

const (
	Saved    Outcome = "saved"
	Rejected Outcome = "rejected" // nothing changed
	Unknown  Outcome = "unknown"  // it may be saved, now or later
)

// A WriteError is a write that is not known to be saved.
type WriteError struct {
	Outcome Outcome
	Err     error
}

func (e *WriteError) Error() string { return string(e.Outcome) + ": " + e.Err.Error() }
func (e *WriteError) Unwrap() error { return e.Err }

// Write is Call for a request that changes something, and fails with a *WriteError.
// One try of unknown fate makes the whole write unknown, whatever later tries are
// told: it may still be on its way. A request that is not known to be safe to repeat never has a second try on its way.
func Write[Request, Response any](ctx context.Context, c *Client, method Method[Request, Response], request *Request) (*Response, error) {
	if !mayRepeat(request) {
		return writeOnce(ctx, c, method, request)
	}
	outcome := Rejected
	response, err := Call(ctx, c, func(api API, ctx context.Context, request *connect.Request[Request]) (*connect.Response[Response], error) {
		response, err := method(api, ctx, request)
		if !refusal(err) && !unsent(err) {
			outcome = Unknown
		}
		return response, err
	}, request)
	if err != nil {
		return nil, &WriteError{outcome, err}
	}
	c.wrote.Store(true)
	return response, nil
}

// Apply saves an edit.
func (c *Client) Apply(ctx context.Context, request *tollgatev1.ApplyRequest) (*tollgatev1.ApplyResponse, error) {
	return Write(ctx, c, API.Apply, request)
}

// mayRepeat reports whether a request changes nothing more if it arrives a second time, however late and whatever has been done
// meanwhile. One that is not listed is assumed to: a late copy of "revoke the token ci" would end the next token of that name.
func mayRepeat(request any) bool {
	switch r := request.(type) {
	case *tollgatev1.ReopenLimitsRequest:
		return r.Id != "" || !r.FromZero // which replaces each loss once
	case interface{ GetId() string }:
		return r.GetId() != ""
	case *tollgatev1.RaiseFormatRequest:
		return true // a format is never lowered
	case *tollgatev1.RestoreClaimsRequest:
		return true // no claim is ever taken back
	case *tollgatev1.EndRestoredSessionsRequest:
		return true // the log carries it out once for each restore
	}
	return false
}

// isPutOff reports whether a keeper has said that it cannot carry out a request yet, and has none of it on its way to the log.
// A reopening may have been carried out in part, and would add to that.
func isPutOff(request any, err error) bool {
	_, isReopening := request.(*tollgatev1.ReopenLimitsRequest)
	isUnavailable := connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeUnavailable
	return isUnavailable && !isReopening && !strings.Contains(err.Error(), "the outcome is unknown")
}

// writeOnce is Write for a request that would take effect again if it were repeated. It finds a keeper that is current, sends
// the request, and waits for it as long as a call may take. It tries again only after a try that is known to be over.
func writeOnce[Request, Response any](ctx context.Context, c *Client, method Method[Request, Response], request *Request) (*Response, error) {
	if err := checkText(request); err != nil {
		return nil, &WriteError{Rejected, err}
	}
	_, isVouch := any(request).(*tollgatev1.VouchRequest) // which is for a keeper that is not current
	for began, absent := time.Now(), 0; ; {
		sent := request
		if !isVouch {
			version, err := c.Version(ctx) // which turns to a keeper that is current
			if err != nil {
				return nil, &WriteError{Rejected, err}
			}
			sent = asOf(request, version)
		}
		at := c.at.Load()
		try, cancel := context.WithTimeout(ctx, c.timeout)
		response, err := method(c.keepers[at], try, connect.NewRequest(sent))
		cancel()
		switch {
		case err == nil:
			c.wrote.Store(true)
			return response.Msg, nil
		case unsent(err):
			if absent++; c.areAbsent(absent) || !c.moveOn(ctx, at) {
				return nil, &WriteError{Rejected, err}
			}
		case !passing(err):
			return nil, &WriteError{Rejected, err}
		case !isPutOff(request, err), time.Since(began) >= c.timeout, !c.moveOn(ctx, at):
			return nil, &WriteError{Unknown, err}
		}
	}
}

// asOf returns a copy of a request that undoes nothing done after a version, however late it arrives, or the request itself if it has no place for that.
func asOf[Request any](request *Request, version uint64) *Request {
	m := proto.Clone(any(request).(proto.Message)).ProtoReflect()
	condition := m.Descriptor().Fields().ByName("if_unchanged_since")
	if _, isEdit := any(request).(*tollgatev1.ApplyRequest); isEdit || condition == nil { // an edit's is for its maker to set
		return request
	}
	m.Set(condition, protoreflect.ValueOfUint64(version))
	return any(m.Interface()).(*Request)
}

// IsUnknown reports whether err is that of a write that may yet be saved.
func IsUnknown(err error) bool {
	w, ok := errors.AsType[*WriteError](err)
	return ok && w.Outcome == Unknown
}

// checkText refuses a request that cannot be sent. The library's failure to encode one looks like that of a request on its way.
func checkText(request any) error {
	if _, err := proto.Marshal(request.(proto.Message)); err != nil {
		return fmt.Errorf("an argument is not UTF-8 text, so check the terminal's or the script's encoding: %w", err)
	}
	return nil
}
