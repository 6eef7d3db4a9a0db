package main

import (
	"cmp"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/internal/cli/manifest"
	"github.com/tollgate/tollgate/internal/policy/rules"
)

func (c *cli) ruleTest() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "test DIR",
		Short: "Run a folder's rules against the answers that it expects, with no cluster",
		Long: `Run a folder's rules against the answers that it expects, with a gate's own code and no cluster.
The files are those of "tollgate apply", which ignores their tests:

  tenant: acme
  allow_by_default: true
  rules:
    no-deletes: forbid (principal, action == Action::"DELETE", resource) unless { principal.scopes.contains("admin") };
  tests:
    - {call: DELETE /v1/charges/42, expect: deny, rule: no-deletes}
    - {name: admins may delete, call: DELETE /v1/charges/42, scopes: [admin], expect: allow}

A test may also give a key's id, host, ip, session: true, amount and attrs. It expects allow, deny,
or one reason: rule, no_rule or bad_request. With shadow: [RULE, ...] it names the shadow rules that
would change the answer. The command fails if a test does, if a rule is invalid, or if there are no tests.`,
		Example:           "  tollgate rule test policy/\n  tollgate rule test policy/ --strict",
		Args:              exactly(1),
		PersistentPreRunE: func(*cobra.Command, []string) error { return nil }, // it needs no keeper
	}
	strict := cmd.Flags().Bool("strict", false, "fail if a rule has a warning, too")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		paths, err := manifest.Find(args[0])
		if err != nil {
			return err
		}
		files, err := manifest.Read(paths, new(atomic.Int64))
		if err != nil {
			return err
		}
		results, err := manifest.RunTests(files.Tenants)
		if err != nil {
			return err
		}
		warnings, failed := warnOfRules(files.Tenants), 0
		for _, r := range results {
			line := object{"tenant": r.Tenant, "test": r.Name, "passed": r.Failure == ""}
			if r.Failure != "" {
				failed++
				line["failure"] = r.Failure
				err = c.print(line, "FAIL %s: %s: %s", r.Tenant, r.Name, r.Failure)
			} else if c.json {
				err = printJSON(line)
			}
			if err != nil {
				return err
			}
		}
		switch {
		case len(results) == 0:
			return fmt.Errorf("%s has no tests: see `tollgate rule test --help`", args[0])
		case failed > 0:
			return fmt.Errorf("%d of %s failed", failed, count(len(results), "test"))
		case *strict && warnings > 0:
			return fmt.Errorf("the tests passed, with %s", count(warnings, "warning"))
		}
		return c.print(object{"passed": len(results)}, "%s passed", count(len(results), "test"))
	}
	return cmd
}

// warnOfRules prints the warnings about some valid rules, and counts them.
func warnOfRules(states []manifest.State) (n int) {
	for _, s := range states {
		for _, r := range s.Rules {
			if report, _ := rules.Check(r.Cedar); report.Warning != "" {
				fmt.Fprintf(os.Stderr, "warning: rule %s/%s: %s\n", cmp.Or(r.Tenant, manifest.Everyone), visible(r.Id), visible(report.Warning))
				n++
			}
		}
	}
	return n
}
