package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/api/apikey"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/policy"
)

// revocationBound is the promise: no region allows a call sent this long after a revocation is saved.
const revocationBound = 2 * time.Second

func (c *cli) keyRevoke() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke KEY...",
		Short: "Revoke keys for good, all in one change",
		Long: `Revoke keys for good, and their sessions with them, all in one change.

No region allows a call sent 2 s after this is saved. With --wait, the command returns only
when every gate has the change or has stopped answering: no call sent after that is allowed.

Revoking an id that names no key succeeds, so the command then looks up every KEY, and says which named
none. It says "enforced everywhere" only if each named one. If that is not so of a list from --raw -f,
or it could not find out, it exits with 3: the rest are revoked.
A list of over 20,000, or 1,000 with a tenant's token, is saved in parts. If that stops, running it again finishes it.`,
		Example:           "  tollgate key revoke --wait " + exampleID + "\n  tollgate key revoke --wait --raw -f leaked-keys.txt",
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	keys := c.newKeyReader(cmd)
	file := cmd.Flags().StringP("file", "f", "", "read a KEY from each line of this file, or of standard input for -")
	// With this, the command's return shows that the key has stopped working. It is off because that takes up to 2 s more when a gate
	// is cut off, and the revocation holds either way. Turn it on for a stolen key. See journal/decisions/feed.md.
	wait := cmd.Flags().Bool("wait", false, "return only when no gate can allow these keys")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		list, err := readKeyList(keys, args, *file)
		if err != nil {
			return err
		}
		changes, otherReadings, err := keys.revocations(cmd.Context(), list)
		if err != nil {
			return rejected(err)
		}
		version, err := c.saveInParts(cmd, changes)
		if err != nil {
			return err
		}
		if len(otherReadings) > 0 {
			// They are a change of their own, since a second run with --id may find others.
			others, err := c.saveRest(cmd.Context(), fmt.Sprintf("%s/also-%x", c.idOrNew(), digestOf(otherReadings)), otherReadings, 0, partChanges)
			if err != nil {
				c.warnings = append(c.warnings, "only keys that exist were revoked: if you meant one that is yet to be put, revoke it again once it is")
			}
			version = max(version, others)
		}
		// The look-ups run beside the wait, and neither delays the revocation.
		looked := make(chan strangers, 1)
		go func() { looked <- c.findStrangers(cmd.Context(), list) }()
		var enforced *tollgatev1.EnforceResponse
		if *wait {
			if enforced, err = c.enforce(cmd.Context(), version); err != nil {
				return err
			}
		}
		answer := object{}
		what, warnings := (<-looked).report(len(list), answer)
		c.warnings = append(c.warnings, warnings...)
		if err := c.printRevoked(version, what, answer, enforced, len(warnings) == 0); err != nil {
			return err
		}
		// An id is well formed or refused, and revoking one that is not known yet is a thing that people mean to do.
		// With --raw any text passes for a key, so a line that names none has most likely been mangled.
		if *file != "" && keys.raw && len(warnings) > 0 {
			return errMissedKeys
		}
		return nil
	}
	return c.repeatable(cmd)
}

// errMissedKeys ends a command whose changes were saved, though its file may not have named every key that was meant. It has been explained already.
var errMissedKeys = errors.New("some lines may name no key")

func revokeKey(id string) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_RevokeKey{RevokeKey: &tollgatev1.KeyRef{Id: id}}}
}

// A listedKey is a key's id, and where the user gave it. Messages name only the place, since what
// was taken for an id may be a key.
type listedKey struct {
	text   string
	form   keyForm
	id     string
	place  string // "line" or "argument"
	number int    // from 1
}

func readKeyList(keys *keyReader, args []string, file string) (list []listedKey, err error) {
	var text string
	if file != "" {
		if text, err = readAll(file); err != nil {
			return nil, err
		}
	}
	add := func(place string, given []string) error {
		for i, key := range given {
			if key = strings.TrimSpace(key); key == "" && place == "line" {
				continue
			}
			id, form, err := keys.parse(key)
			if err != nil {
				return fmt.Errorf("nothing was revoked: %s %d: %w", place, i+1, err)
			}
			list = append(list, listedKey{key, form, id, place, i + 1})
		}
		return nil
	}
	if err := cmp.Or(add("line", strings.Split(text, "\n")), add("argument", args)); err != nil {
		return nil, err
	} else if len(list) == 0 {
		return nil, errors.New("nothing was revoked: name a key, or a file of them with -f")
	}
	return list, nil
}

// revocations returns the changes that revoke a list, and those for keys that its entries may mean, but that are yet to be put.
// It corrects the id of each entry that turns out to be a key itself.
func (k *keyReader) revocations(ctx context.Context, list []listedKey) (changes, otherReadings []*tollgatev1.Change, _ error) {
	var doubtful []*listedKey
	var texts, jwts []string
	for i, entry := range list {
		switch entry.form {
		case idOrKey:
			doubtful, texts = append(doubtful, &list[i]), append(texts, entry.text)
		case jwtOrKey:
			jwts = append(jwts, entry.id)
		}
	}
	if err := k.mustBeKey(ctx, jwts...); err != nil {
		return nil, nil, err
	}
	readings, err := k.admin.Read(ctx, texts)
	if err != nil {
		return nil, nil, err
	}
	// An unknown id may be a key that is yet to be imported, and the audit trail is about to show it. So it is revoked as a key too.
	// That counts twice towards the bound on unknown ids, so it is left out for what is plainly a list of ids.
	isListOfIDs := !slices.ContainsFunc(readings, adminclient.Reading.IsKey) && (slices.Contains(readings, adminclient.AnID) || len(readings) > partChanges)
	for i, entry := range doubtful {
		asID, asKey := entry.id, apikey.ID(entry.text)
		switch readings[i] {
		case adminclient.AKey:
			entry.id = asKey
		case adminclient.ATenantsKey:
			entry.id, otherReadings = asKey, append(otherReadings, revokeKey(asID))
		case adminclient.AnIDAndAKey:
			changes = append(changes, revokeKey(asKey))
		case adminclient.Neither, adminclient.ATenantsID:
			if !isListOfIDs {
				otherReadings = append(otherReadings, revokeKey(asKey))
			}
		}
	}
	for _, entry := range list {
		changes = append(changes, revokeKey(entry.id))
	}
	return changes, otherReadings, nil
}

func digestOf(revocations []*tollgatev1.Change) []byte {
	sum := sha256.New()
	for _, c := range revocations {
		sum.Write([]byte(c.GetRevokeKey().Id))
	}
	return sum.Sum(nil)[:4]
}

// saveInParts saves changes in order, in as few edits as will hold them, and returns the version of the last.
// The id of each part comes from that of the whole, so a second run with --id goes on where the first stopped.
func (c *cli) saveInParts(cmd *cobra.Command, changes []*tollgatev1.Change) (version uint64, err error) {
	most := min(len(changes), policy.MaxChanges)
	// A tenant's token needs smaller parts. If an earlier try may yet be saved, no harm is done by revoking a key twice.
	if version, err = c.save(cmd, changes[:most]...); lastTryWasTooLarge(err) && most > partChanges {
		unknown := adminclient.IsUnknown(err)
		most = partChanges
		if version, err = c.save(cmd, changes[:most]...); err != nil && unknown {
			err = &adminclient.WriteError{Outcome: adminclient.Unknown, Err: errors.Unwrap(err)}
		}
	}
	if err != nil {
		return 0, err
	}
	rest, err := c.saveRest(cmd.Context(), c.idOrNew(), changes, most, most)
	return max(version, rest), err
}

func (c *cli) idOrNew() string { return cmp.Or(c.id, strings.ToLower(rand.Text())) }

// saveRest is for a command that has saved something already, and the first few of these changes.
func (c *cli) saveRest(ctx context.Context, id string, changes []*tollgatev1.Change, saved, most int) (version uint64, _ error) {
	for part := range slices.Chunk(changes[saved:], most) {
		answer, err := adminclient.Write(ctx, c.admin, adminclient.API.Apply, &tollgatev1.ApplyRequest{Id: fmt.Sprintf("%s/from-%d", id, saved), Changes: part})
		if err != nil { // it is no longer true that nothing changed
			return 0, &adminclient.WriteError{Outcome: adminclient.Unknown, Err: fmt.Errorf("stopped with the first %d of %d saved: in the next part: %w", saved, len(changes), errors.Unwrap(err))}
		}
		version, saved, c.warnings = max(version, answer.Version), saved+len(part), append(c.warnings, answer.Warnings...)
	}
	return version, nil
}

// enforce waits until no gate can decide without a version that was just saved.
// If no keeper will say so, the promise alone settles it.
func (c *cli) enforce(ctx context.Context, version uint64) (*tollgatev1.EnforceResponse, error) {
	start := time.Now()
	asking, cancel := context.WithTimeout(ctx, 2*revocationBound)
	defer cancel()
	answer, err := adminclient.Call(asking, c.admin, adminclient.API.Enforce, &tollgatev1.EnforceRequest{Version: version})
	if err == nil {
		return answer, nil
	}
	if code := connect.CodeOf(err); code == connect.CodeFailedPrecondition || code == connect.CodeInvalidArgument { // the log lacks that version
		return nil, &adminclient.WriteError{Outcome: adminclient.Unknown, Err: fmt.Errorf("saved at version %d, but the keepers no longer have it: %w", version, err)}
	}
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("saved at version %d, but the wait was interrupted", version)
	case <-time.After(revocationBound - time.Since(start)):
		return &tollgatev1.EnforceResponse{Unaccounted: []string{"any keeper"}, WaitedMs: uint32(time.Since(start).Milliseconds())}, nil
	}
}

// printRevoked reports a saved revocation, and the wait for it unless e is nil. People take its last line to mean
// that the credential is dead, so that is withheld unless all that was named is believed to match something.
func (c *cli) printRevoked(version uint64, what string, answer object, e *tollgatev1.EnforceResponse, allMatch bool) error {
	if e != nil && allMatch {
		answer["enforced"] = asJSON(e)
	}
	if err := c.printSaved(version, what, answer); err != nil || e == nil || c.json {
		return err
	}
	t := newTable()
	for _, g := range e.Gates {
		t.row("", g.Name, pick(g.Applied, "applied", "holds no lease, and refuses every call"), fmt.Sprint(g.AfterMs, " ms"))
	}
	t.Flush()
	if len(e.Unaccounted) > 0 {
		fmt.Printf("No word from %s, so every lease was waited out.\n", strings.Join(e.Unaccounted, ", "))
	}
	_, err := fmt.Printf(pick(allMatch, "enforced everywhere after %d ms\n", "waited %d ms, but what you meant to revoke may still work: see the warning\n"), e.WaitedMs)
	return err
}

// strangers are the entries of a list that name no key. Revoking an id that nobody knows succeeds,
// and a slip of the hand must not pass for a stolen key made harmless.
type strangers struct {
	list []listedKey
	err  error // why the keys could not be looked up
}

func (c *cli) findStrangers(ctx context.Context, list []listedKey) (found strangers) {
	ids := make([]string, len(list))
	for i, k := range list {
		ids[i] = k.id
	}
	positions, err := c.admin.UnknownKeys(ctx, ids)
	for _, i := range positions {
		found.list = append(found.list, list[i])
	}
	found.err = err
	return found
}

// report says what became of a list of so many entries, and adds that to the answer that --json prints.
func (s strangers) report(entries int, answer object) (what string, warnings []string) {
	if answer["checked"] = s.err == nil; s.err != nil {
		return "revoked " + count(entries, "id"), []string{fmt.Sprintf("could not find out whether each names a key: %v. Run the command again", s.err)}
	}
	what = "revoked " + count(entries-len(s.list), "key")
	answer["revoked"], answer["unknown"] = entries-len(s.list), len(s.list)
	for _, kind := range []struct{ place, field string }{{"line", "unknownLines"}, {"argument", "unknownArguments"}} {
		numbers := []int{}
		for _, k := range s.list {
			if k.place == kind.place {
				numbers = append(numbers, k.number)
			}
		}
		if answer[kind.field] = numbers; len(numbers) > 0 {
			one := len(numbers) == 1
			what += "; " + count(len(numbers), kind.place) + pick(one, " names", " name") + " no key"
			warnings = append(warnings, fmt.Sprintf("no tenant has a key for %s%s %s, so the keys that you meant may still work. "+
				"Is there anything around the key, and is --raw right for it?", kind.place, pick(one, "", "s"), ranges(numbers)))
		}
	}
	return what, warnings
}

// ranges writes ascending numbers as in "2, 4-7".
func ranges(numbers []int) string {
	var runs []string
	for len(numbers) > 0 {
		n := 1
		for n < len(numbers) && numbers[n] == numbers[0]+n {
			n++
		}
		runs = append(runs, fmt.Sprint(numbers[0])+pick(n > 1, fmt.Sprint("-", numbers[n-1]), ""))
		numbers = numbers[n:]
	}
	return strings.Join(runs, ", ")
}
