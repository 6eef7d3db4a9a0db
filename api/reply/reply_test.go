package reply_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"testing"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/reply"
)

func TestHeadersOfAnAllow(t *testing.T) {
	a := &batch.Answer{Reason: batch.Allowed, Version: 42, Tenant: []byte("acme"), Windows: []batch.Window{
		{Name: []byte("api"), Start: 600, Seconds: 60, Limit: 500, Remaining: 7},
		{Name: []byte("burst"), Start: 642, Seconds: 1, Limit: 20},
	}}
	var w reply.Writer
	got := map[string]string{}
	w.Headers(a, 642, func(name string, value []byte) { got[name] = string(value) })
	if !maps.Equal(got, map[string]string{
		"Tollgate-Decision": "allow", "Tollgate-Version": "42", "Tollgate-Tenant": "acme",
		"Tollgate-Window":  "api=600,burst=642",
		"RateLimit-Policy": `"api";q=500;w=60, "burst";q=20;w=1`,
		"RateLimit":        `"api";r=7;t=18;a=7;w=18, "burst";r=0;t=1;a=0;w=1`,
	}) {
		t.Errorf("got %q", got)
	}
	if n := testing.AllocsPerRun(10, func() {
		w.Headers(a, 642, func(string, []byte) {})
		w.Problem(a, "No lease.")
	}); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestAProblemIsJSON(t *testing.T) {
	var got struct {
		Status         int
		Detail, Reason string
	}
	err := json.Unmarshal(new(reply.Writer).Problem(&batch.Answer{Reason: batch.BadRequest}, "a \"\\\"\nb"), &got)
	if err != nil || got.Status != 400 || got.Reason != "bad_request" || got.Detail != `a "\" b` {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAnEmptyShareDoesNotTellAClientToWaitOutTheWindow(t *testing.T) {
	a := &batch.Answer{Reason: batch.ShareEmpty, RetryAfter: 1, Windows: []batch.Window{{Name: []byte("api"), Seconds: 86400, Limit: 100}}}
	got, want := "", `"api";r=0;t=1;a=0;w=1`
	new(reply.Writer).Headers(a, 5, func(name string, value []byte) {
		if name == "RateLimit" {
			got = string(value)
		}
	})
	if got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// The Go middleware writes its headers from an answer that has crossed the batch stream.
func TestABucketsHeadersAreTheSameAfterTheStream(t *testing.T) {
	atGate := &batch.Answer{Reason: batch.Allowed, Windows: []batch.Window{{Name: []byte("api"), Start: 642, Seconds: 3600, Limit: 3600, NextRefill: 1}}}
	atClient := new(batch.Answer)
	if _, err := batch.NextAnswer(batch.AppendAnswer(nil, atGate), atClient); err != nil {
		t.Fatal(err)
	}
	want, got := http.Header{}, http.Header{}
	reply.Tell(want, atGate, 642)
	reply.Tell(got, atClient, 642)
	if got.Get("RateLimit") != want.Get("RateLimit") {
		t.Errorf("got %s, want %s", got.Get("RateLimit"), want.Get("RateLimit"))
	}
}
