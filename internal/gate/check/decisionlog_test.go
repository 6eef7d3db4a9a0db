package check

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
)

func TestCallsDecidedBeforeARotationGoToTheOldFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "decisions")
	l, err := openDecisionLog(&config.DecisionLog{Path: path, Sample: 1}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer l.file.close()
	l.backlog <- &decision{Decision: "allow"}
	if err := os.Rename(path, path+".1"); err != nil {
		t.Fatal(err)
	}
	if err := l.rotate(slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	if old, _ := os.ReadFile(path + ".1"); len(old) == 0 {
		t.Error("the old file lacks the call")
	}
}

func TestAMalformedCallIsLoggedWithItsSoundParts(t *testing.T) {
	bad := &Answer{}
	bad.Reason = policy.BadRequest
	for call, want := range map[[4]string]decision{
		{"key", "GET", "/v1/charges/../admin?secret", "203.0.113.7"}: {Key: policy.HashKey([]byte("key")).String(), Method: "GET", Path: "/v1/charges/../admin", IP: "203.0.113.7"},
		{"eyJ.a.b", "secret", "/a;jsessionid=secret", "secret"}:      {Path: "/a;"},
		{"", "GET", "https://ann:secret@example.com/", ""}:           {Method: "GET"},
	} {
		c := new(Call)
		c.Key, c.Method, c.URI, c.IP = []byte(call[0]), []byte(call[1]), []byte(call[2]), []byte(call[3])
		got := describe(c, bad)
		if want.Time, want.Decision, want.Reason = got.Time, "deny", "bad_request"; *got != want {
			t.Errorf("%q is logged as %+v", call, *got)
		}
	}
}
