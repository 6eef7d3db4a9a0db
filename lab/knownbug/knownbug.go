// Package knownbug marks a test as expected to fail, because it shows a bug in docs/known-issues.md.
//
// Such a test is written as if the bug were fixed, and begins with
//
//	if knownbug.Shows(t, "P2", "the version went back") {
//		return
//	}
//
// The rest of it then really runs, in a process of its own, and its failure is checked. To see that failure
// as it is, set TOLLGATE_KNOWN_BUGS=fail. Whoever fixes the bug deletes those three lines.
package knownbug

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// variable, set to "fail", shows a known bug's failure as it is. That gain was not measured. It is off so that open
// bugs do not fail the suite. Set it while you fix one. See journal/decisions/off-by-default.md; docs/known-issues.md
// lists the bugs.
const variable = "TOLLGATE_KNOWN_BUGS"

// Shows runs the test again in another process, and fails unless it fails there with output that matches symptom,
// a regular expression. It returns false in that other process, and true here.
func Shows(t *testing.T, id, symptom string) bool {
	t.Helper()
	return expect(t, id, symptom, true)
}

// MayShow is Shows for a bug that does not show in every run, so its test may pass. Any other failure still counts.
func MayShow(t *testing.T, id, symptom string) bool {
	t.Helper()
	return expect(t, id, symptom, false)
}

// crash matches the line with which the runtime reports a data race, a panic or a test that ran out of time.
var crash = regexp.MustCompile(`(?m)WARNING: DATA RACE|^(panic|fatal error): .*`)

// crashedOtherwise reports whether a test's output has a crash that is not itself the symptom.
func crashedOtherwise(out []byte, symptom string) bool {
	isSymptom := regexp.MustCompile(symptom).Match
	return slices.ContainsFunc(crash.FindAll(out, -1), func(line []byte) bool { return !isSymptom(line) })
}

// reporter is the part of testing.T that expect needs.
type reporter interface {
	Helper()
	Name() string
	Logf(string, ...any)
	Errorf(string, ...any)
}

func expect(t reporter, id, symptom string, always bool) bool {
	t.Helper()
	if os.Getenv(variable) == "fail" {
		return false
	}
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	again := exec.Command(os.Args[0], "-test.v", "-test.timeout=20m", "-test.run="+strings.Join(levels, "/"))
	again.Env = append(os.Environ(), variable+"=fail")
	out, err := again.CombinedOutput()
	// Indented, so that the tools which read a test's output do not take the other process's verdict for this one's.
	quoted := "| " + strings.ReplaceAll(string(out), "\n", "\n| ")
	passed := err == nil && strings.Contains(string(out), "--- PASS: "+t.Name()+" ")
	seen := regexp.MustCompile(".*(?:" + symptom + ").*").Find(out)
	switch {
	case passed && always:
		t.Errorf("known bug %s no longer shows; if it is fixed, take it out of the README's known issues, and unmark this test", id)
	case passed:
		t.Logf("known bug %s did not show in this run", id)
	case err == nil || seen == nil || crashedOtherwise(out, symptom):
		t.Errorf("the test of known bug %s should fail with %q, and ended otherwise:\n%s", id, symptom, quoted)
	default:
		t.Logf("expected failure, known bug %s: %s", id, strings.TrimSpace(string(seen)))
	}
	return true
}
