package main

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/policy"
)

const byteOrderMark = "\uFEFF" // spreadsheets begin their files with one

func (c *cli) keyImport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Load keys that exist already, by the million",
		Long: `Load keys that exist already. They are hashed here: only ids leave this machine.

With --tenant, FILE has one key on each line. Without, it is CSV with a header, and its columns
are key (or id, if you hold only hashes), tenant, and optionally scopes (separated by spaces)
and expires. FILE may be - for standard input.

If an import stops, run it again: for 24 hours it resumes where it was. Once it has finished,
running it again puts every key again.`,
		Example: "  tollgate key import keys.txt --tenant acme --scope charges:read\n  tollgate key import keys.csv\n  export-keys | tollgate key import - --id migration-1",
		Args:    exactly(1),
	}
	var tenant string
	c.tenantFlag(cmd, &tenant, "the tenant of every key")
	scopes := cmd.Flags().StringArray("scope", nil, "with --tenant, a scope of every key; may be repeated")
	cmd.Flags().StringVar(&c.id, "id", "", "name the import, to resume it by; a file is known by its contents without one")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if tenant == "" && len(*scopes) > 0 {
			return errors.New("--scope goes with --tenant; in CSV, add a column called scopes")
		}
		f, err := open(args[0])
		if err != nil {
			return err
		}
		defer f.Close()
		id, size, err := fingerprint(f, fmt.Sprintf("%q %q", tenant, *scopes))
		if err != nil {
			return err
		}
		c.id = cmp.Or(c.id, id)
		return c.importKeys(cmd, f, size, func(r io.Reader) keySource {
			if tenant != "" {
				return keyLines(r, tenant, *scopes)
			}
			return keyTable(r)
		})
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

func (c *cli) importKeys(cmd *cobra.Command, input io.Reader, size int64, parse func(io.Reader) keySource) error {
	var saved atomic.Uint64
	progress := mpb.New(mpb.WithOutput(os.Stderr), mpb.WithWidth(40))
	bar := progress.AddBar(0, mpb.BarRemoveOnComplete(), mpb.AppendDecorators(decor.Any(func(decor.Statistics) string {
		return count(saved.Load(), "key") + " saved"
	})))
	bar.SetTotal(size, false)
	var before *uint64
	run := &adminclient.Import{ID: c.id, Next: parse(counted{input, bar}), Progress: func(n uint64) {
		before = cmp.Or(before, &n)
		saved.Store(n)
	}}
	answer, err := c.admin.Import(cmd.Context(), run)
	bar.Abort(true)
	progress.Wait()
	if run.Revoked > 0 {
		c.warnings = append(c.warnings, fmt.Sprintf("%s of this run had been revoked, and will never work. The first is number %d of the input: "+
			"see who revoked it in `tollgate audit`", count(run.Revoked, "key"), run.FirstRevoked+1))
	}
	if err != nil {
		c.warn(object{}, c.warnings) // a later run will not send those keys again
		return fmt.Errorf("the import stopped with %s saved: %w", count(answer.GetSaved(), "key"), err)
	}
	what := "imported " + count(answer.Saved, "key")
	if *before > 0 {
		what += fmt.Sprintf(", %d of them in an earlier run", *before)
	}
	return c.printSaved(answer.Version, what, object{"keys": answer.Saved, "resumedAt": *before, "revoked": run.Revoked})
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

// A keySource returns one key after another, and then io.EOF. Its errors never quote the input.
type keySource = func() (adminclient.Key, error)

func buffered(r io.Reader) *bufio.Reader {
	b := bufio.NewReaderSize(r, 1<<20)
	if start, _ := b.Peek(len(byteOrderMark)); string(start) == byteOrderMark {
		b.Discard(len(start))
	}
	return b
}

func keyLines(r io.Reader, tenant string, scopes []string) keySource {
	lines, line := bufio.NewScanner(buffered(r)), 0
	return func() (adminclient.Key, error) {
		for line++; lines.Scan(); line++ {
			if key := strings.TrimSpace(lines.Text()); key != "" {
				id, err := hashKey(key)
				return adminclient.Key{ID: id, Tenant: tenant, Scopes: scopes}, atLine(line, err)
			}
		}
		return adminclient.Key{}, cmp.Or(atLine(line, lines.Err()), io.EOF)
	}
}

func keyTable(r io.Reader) keySource {
	rows := csv.NewReader(buffered(r))
	header, _ := rows.Read()
	column := map[string]int{}
	for i, name := range header {
		if slices.Contains([]string{"key", "id", "tenant", "scopes", "expires"}, name) {
			column[name] = i + 1
		}
	}
	if len(column) != len(header) || column["tenant"] == 0 || (column["key"] == 0) == (column["id"] == 0) {
		return func() (adminclient.Key, error) {
			return adminclient.Key{}, errors.New("line 1 is not a header such as key,tenant,scopes,expires; for a plain list of keys add --tenant")
		}
	}
	return func() (adminclient.Key, error) {
		row, err := rows.Read()
		if err != nil {
			return adminclient.Key{}, err
		}
		line, _ := rows.FieldPos(0)
		row = append([]string{""}, row...) // a column that is not there is empty
		key, err := parseKey(row[column["key"]], row[column["id"]], row[column["expires"]])
		key.Tenant, key.Scopes = row[column["tenant"]], strings.Fields(row[column["scopes"]])
		return key, atLine(line, err)
	}
}

func parseKey(secret, id, expires string) (key adminclient.Key, err error) {
	if id != "" {
		key.ID, err = policy.ParseKeyID(id)
	} else {
		key.ID, err = hashKey(secret)
	}
	at, expiryErr := parseExpiry(cmp.Or(expires, "never"))
	if _, isDate := parseDate(expires); at != nil && !isDate {
		key.Relative = expires
	}
	if at != nil && (at.Seconds < 1 || at.Seconds > math.MaxUint32) {
		expiryErr = errors.New("an expiry lies between 1970 and 2106")
	}
	key.Expires = uint32(at.GetSeconds())
	return key, cmp.Or(err, expiryErr)
}

func atLine(line int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("line %d: %w", line, err)
}
