package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/manifest"
)

// manifests DIR N PLAN writes the files of so many tenants on a plan, each with 20 limits of its own, or none after -bare.
func manifests(ts *testscript.TestScript, _ bool, args []string) {
	limits := 20
	if args[0] == "-bare" {
		args, limits = args[1:], 0
	}
	n, _ := strconv.Atoi(args[1])
	for i := range n {
		text := fmt.Appendf(nil, "tenant: t%04d\nplan: %s\nlimits:\n", i, args[2])
		for j := range limits {
			text = fmt.Appendf(text, "  l%d: {limit: 5, window: 1s}\n", j)
		}
		ts.Check(os.WriteFile(ts.MkAbs(fmt.Sprintf("%s/t%04d.yaml", args[0], i)), text, 0o600))
	}
}

func TestARefusalAfterAnUnansweredTryNamesItsStep(t *testing.T) {
	refusal := &adminclient.WriteError{Outcome: adminclient.Unknown, Err: errors.New("changes[1]: unknown plan")}
	err := blame(refusal, [][]manifest.Step{{{Name: "tenant a"}}, {{Name: "tenant b"}}})
	if !strings.Contains(err.Error(), "tenant b: ") || !adminclient.IsUnknown(err) {
		t.Error(err)
	}
}
