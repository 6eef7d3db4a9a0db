// Package plant shows that the verifier can fail. It builds the product with a
// bug in it, runs a scenario on the real cluster, and expects the bug to be
// caught under the right promise. The same scenario without the bug must pass.
//
// The source is never touched: the go command builds from an overlay, in which
// edited copies stand in for a few files.
package plant

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tollgate/tollgate/lab/plant/overlay"
	"github.com/tollgate/tollgate/lab/run"
	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/verify"
)

//go:embed scenarios
var scenarios embed.FS

// Bug is a way to break a promise, with a scenario in which it does.
type Bug struct {
	Name, About string
	Promise     verify.Promise // none for a control
	Scenario    string
	Edits       []Edit
}

// Edit replaces the one place where a file has some text.
type Edit struct{ File, Old, New string }

// Controls returns, for each scenario that the bugs use, the product as it is.
func Controls(bugs []Bug) (controls []Bug) {
	for _, b := range bugs {
		if !slices.ContainsFunc(controls, func(c Bug) bool { return c.Scenario == b.Scenario }) {
			controls = append(controls, Bug{Name: "no-bug-" + b.Scenario, Scenario: b.Scenario})
		}
	}
	return controls
}

// Expected reports whether a verdict is the one that the bug should get. A bug
// may well break other promises beside its own.
func (b Bug) Expected(verdict *verify.Report) bool {
	if b.Promise == "" {
		return verdict.Held()
	}
	return slices.Contains(verdict.Broken(), b.Promise)
}

// Try plants the bug in the product whose source is in root, and runs its
// scenario. It leaves the run, with its log and its report, in dir.
func (b Bug) Try(ctx context.Context, root, dir string) (*verify.Report, error) {
	s, err := b.scenario()
	if err != nil {
		return nil, err
	}
	build, err := os.MkdirTemp("", "tollgate-plant-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(build)
	binary := filepath.Join(build, "tollgate")
	if err := errors.Join(b.build(ctx, root, build, "-o", binary, "./cmd/tollgate"), os.MkdirAll(dir, 0o755)); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	report, err := run.Run(ctx, s, run.Options{Out: dir, Binary: binary, PromisesOnly: true, Log: log})
	if err != nil {
		return nil, err
	}
	report.Verdict.Print(log)
	return report.Verdict, report.Voided()
}

func (b Bug) scenario() (*scenario.Scenario, error) {
	text, err := scenarios.ReadFile("scenarios/" + b.Scenario + ".yaml")
	if err != nil {
		return nil, err
	}
	return scenario.Parse(b.Scenario, text)
}

// build runs "go build" on the source in root with the bug in it, keeping the edited files in scratch.
func (b Bug) build(ctx context.Context, root, scratch string, args ...string) error {
	edited := overlay.New(scratch)
	for _, e := range b.Edits {
		if err := edited.Replace(filepath.Join(root, e.File), e.Old, e.New); err != nil {
			return fmt.Errorf("%s no longer applies, so bring it up to date in lab/plant/bugs.go: %w", b.Name, err)
		}
	}
	if err := edited.Build(ctx, root, args...); err != nil {
		return fmt.Errorf("building %s: %w", b.Name, err)
	}
	return nil
}

// Root finds the product's source from the working directory.
func Root() (string, error) {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/tollgate/tollgate").Output()
	if err != nil {
		return "", fmt.Errorf("planting a bug needs Go and Tollgate's source, so run this in a clone: %w", err)
	}
	return strings.TrimSpace(string(out)), nil
}
