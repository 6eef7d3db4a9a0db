package main

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/keyfile"
)

func (c *cli) keyImport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Load keys that exist already, by the million",
		Long: `Load keys that exist already. They are hashed here: only ids leave this machine.

With --tenant, FILE has one key on each line. Without, it is a table with a header, such as CSV.
Its columns are key (or id, if you hold only SHA-256 hashes), tenant, and optionally scopes and
expires. FILE may be - for standard input.

It stops at a line that does not look like a key, such as a heading or NULL, at a key that an earlier
line gave differently, and at one that belongs to another tenant.

If an import stops, run it again: for 24 hours it resumes where it was. Once it has finished,
running it again puts every key again.`,
		Example: "  tollgate key import keys.txt --tenant acme --scope charges:read\n  tollgate key import keys.csv\n  export-keys | tollgate key import - --id migration-1",
		Args:    exactly(1),
	}
	var options keyfile.Options
	var run adminclient.Import
	c.tenantFlag(cmd, &options.Tenant, "the tenant of every key")
	cmd.Flags().StringArrayVar(&options.Scopes, "scope", nil, "with --tenant, a scope of every key; may be repeated")
	// These two let in a file that would be refused. They are off because a weak key is often a wrong column, and a move gives one
	// tenant's callers to another. Turn them on once you have read the refusal. See journal/decisions/off-by-default.md.
	cmd.Flags().BoolVar(&options.AllowWeak, "allow-weak-keys", false, "take keys that are short, or that look like other text")
	cmd.Flags().BoolVar(&run.AllowMoves, "allow-moves", false, "take keys from the tenants that have them now")
	cmd.Flags().StringVar(&c.id, "id", "", "name the import, to resume it by; a file is known by its contents without one")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if options.Tenant == "" && len(options.Scopes) > 0 {
			return errors.New("--scope goes with --tenant; in CSV, add a column called scopes")
		} else if !utf8.ValidString(options.Tenant + " " + strings.Join(options.Scopes, " ")) {
			return errors.New("the tenant or a scope is not UTF-8 text")
		}
		c.warnings = doubtScopes(options.Scopes)
		f, err := open(args[0])
		if err != nil {
			return err
		}
		defer f.Close()
		id, size, err := fingerprint(f, fmt.Sprintf("%q %q", options.Tenant, options.Scopes))
		if err != nil {
			return err
		}
		c.id = cmp.Or(c.id, id)
		return c.importKeys(cmd, f, size, options, &run)
	}
	return cmd
}

// fingerprint names an import by what it imports. A pipe can be read only once, so it gets a new name.
func fingerprint(f *os.File, settings string) (id string, size int64, err error) {
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() {
		return strings.ToLower(rand.Text()), 0, err
	}
	h := sha256.New()
	io.WriteString(h, settings)
	if size, err = io.Copy(h, f); err == nil {
		_, err = f.Seek(-size, io.SeekCurrent)
	}
	return fmt.Sprintf("%x", h.Sum(nil)[:16]), size, err
}

func (c *cli) importKeys(cmd *cobra.Command, input io.Reader, size int64, options keyfile.Options, run *adminclient.Import) error {
	var saved atomic.Uint64
	progress := mpb.New(mpb.WithOutput(os.Stderr), mpb.WithWidth(40))
	bar := progress.AddBar(0, mpb.BarRemoveOnComplete(), mpb.AppendDecorators(decor.Any(func(decor.Statistics) string {
		return count(saved.Load(), "key") + " saved"
	})))
	bar.SetTotal(size, false)
	var before *uint64
	run.ID, run.Next = c.id, keyfile.Read(bufio.NewReaderSize(counted{input, bar}, 1<<20), options)
	run.Progress = func(n uint64) {
		before = cmp.Or(before, &n)
		saved.Store(n)
	}
	answer, err := c.admin.Import(cmd.Context(), run)
	bar.Abort(true)
	progress.Wait()
	if run.Revoked > 0 {
		c.warnings = append(c.warnings, fmt.Sprintf("%s of this run had been revoked, and will never work. The first is number %d of the input: "+
			"see who revoked it in `tollgate audit`", count(run.Revoked, "key"), run.FirstRevoked+1))
	}
	if run.Changed > 0 {
		c.warnings = append(c.warnings, fmt.Sprintf("%s had other scopes or another expiry, from before or from an earlier line, which this run has replaced. The first is on line %d",
			count(run.Changed, "key"), run.FirstChanged))
	}
	const mayBeReplaced = "if any of those existed already, its scopes and expiry may have been replaced with no warning"
	if run.Unanswered > 0 {
		c.warnings = append(c.warnings, fmt.Sprintf("the answer for %s was lost: %s", count(run.Unanswered, "key"), mayBeReplaced))
	}
	if before != nil && *before > 0 {
		c.warnings = append(c.warnings, fmt.Sprintf("an earlier run saved %s, and may have been cut short: %s", count(*before, "key"), mayBeReplaced))
	}
	if err != nil {
		c.warn(object{}, c.warnings) // a later run will not send those keys again
		return fmt.Errorf("the import stopped with %s saved: %w", count(answer.GetSaved(), "key"), err)
	}
	what := "imported " + count(answer.Saved, "key")
	if *before > 0 {
		what += fmt.Sprintf(", %d of them in an earlier run", *before)
	}
	return c.printSaved(answer.Version, what, object{"keys": answer.Saved, "resumedAt": *before, "revoked": run.Revoked, "changed": run.Changed})
}

type counted struct {
	io.Reader
	bar *mpb.Bar
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.bar.IncrBy(n)
	return n, err
}
