package gate

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/tollgate/tollgate/internal/config"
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
