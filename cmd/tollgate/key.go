package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tollgate/tollgate/api/apikey"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/keyfile"
	"github.com/tollgate/tollgate/internal/policy"
)

const exampleID = "3f6c1b0e9a7d4c25b8e1f0a2d4c6e8b0"

func (c *cli) key() *cobra.Command {
	cmd := noun("key", "Create, import, rotate, expire, revoke and list API keys",
		c.keyCreate(), c.keyImport(), c.keyRotate(), c.keyExpire(), c.keyRevoke(), c.keyShow(), c.keyList())
	cmd.Long = cmd.Short + `.

Where a command wants a KEY, give its id or a key that Tollgate generated. For any
other key add --raw, unless it is 32 hex digits. Keys are hashed here: only ids leave this machine.`
	return cmd
}

const expiryForms = keyfile.ExpiryForms

// parseExpiry returns nil for never.
func parseExpiry(s string) (*timestamppb.Timestamp, error) {
	expiry, err := keyfile.ParseExpiry(s)
	if err != nil || expiry.Never {
		return nil, err
	}
	return timestamppb.New(expiry.At), nil
}

// doubtScopes warns of a scope that looks like a list of them, since a forbid on one of its members would not bind the key.
func doubtScopes(scopes []string) (warnings []string) {
	for _, scope := range scopes {
		if strings.ContainsAny(scope, ",; ") {
			warnings = append(warnings, fmt.Sprintf("%q is one scope: to give several, repeat --scope", scope))
		}
	}
	return warnings
}

func putKey(k *tollgatev1.Key) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutKey{PutKey: k}}
}

// proofOf returns a new key's SHA-256 if the token must send that.
func (c *cli) proofOf(cmd *cobra.Command, key policy.Key) string {
	who, _ := adminclient.Call(cmd.Context(), c.admin, adminclient.API.WhoAmI, new(tollgatev1.WhoAmIRequest)) // the edit reports any failure
	if who.GetProvesKeys() {
		return apikey.SHA256(key.Reveal())
	}
	return ""
}

func expireKey(e *tollgatev1.KeyExpiry) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_ExpireKey{ExpireKey: e}}
}

func (c *cli) keyCreate() *cobra.Command {
	var scopes []string
	var name, expires, prefix string
	cmd := &cobra.Command{
		Use:               "create TENANT",
		Short:             "Generate a key, and show it once",
		Example:           "  KEY=$(tollgate key create acme)\n  tollgate key create acme --name 'billing job' --scope charges:read --scope charges:write --expires 90d\n  tollgate key create acme-test --prefix sk_test_",
		Args:              exactly(1),
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			at, err := parseExpiry(expires)
			if err := cmp.Or(err, apikey.CheckPrefix(prefix)); err != nil {
				return err
			}
			key := policy.NewKey(args[0]).WithPrefix(prefix)
			id := key.ID().String()
			version, err := c.save(cmd, putKey(&tollgatev1.Key{Id: id, Tenant: args[0], Scopes: scopes, ExpiresAt: at, Name: name, Hint: apikey.Hint(key.Reveal()), Sha256: c.proofOf(cmd, key)}))
			if err != nil {
				return err
			}
			c.warnings = append(c.warnings, doubtScopes(scopes)...)
			return c.printSecret(version, "key "+id+" of "+args[0], "key", key.Reveal(), object{"id": id})
		},
	}
	cmd.Flags().StringVar(&name, "name", "", "what people call it")
	mayBeEmpty(cmd, "name")
	cmd.Flags().StringVar(&prefix, "prefix", "", "begin the key with this, such as sk_live_ or sk_test_")
	cmd.Flags().StringArrayVar(&scopes, "scope", nil, "a scope for rules to test; may be repeated")
	cmd.Flags().StringVar(&expires, "expires", "never", expiryForms)
	return cmd
}

func (c *cli) keyRotate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate KEY",
		Short: "Replace a key, and let the old one work for a while",
		Long: `Generate a key with the same tenant, name, prefix, scopes and expiry, and make the old one expire, in one change.
The rules and limits that name the old key bind the new one too, and a limit keeps what it has spent.`,
		Example:           "  tollgate key rotate " + exampleID + " --grace 7d",
		Args:              exactly(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	keys := c.newKeyReader(cmd)
	grace := cmd.Flags().String("grace", "24h", "how long the old key still works, at most")
	expires := cmd.Flags().String("expires", "", "for the new key, which otherwise expires when the old one would have: "+expiryForms)
	prefix := cmd.Flags().String("prefix", "", "begin the new key with this, or with \"\" with nothing, and not with the prefix in the old one's hint")
	mayBeEmpty(cmd, "prefix")
	rotate := func(cmd *cobra.Command, args []string) error {
		if *grace == "0" { // unlike an expiry of 0, that has one meaning
			*grace = "now"
		}
		oldEnd, err1 := parseExpiry(*grace)
		read, err2 := c.getKey(cmd, keys, args[0])
		newEnd, err3 := expiryToInherit(read)
		if cmd.Flags().Changed("expires") {
			newEnd, err3 = parseExpiry(*expires)
		}
		if err := cmp.Or(err1, err2, err3, apikey.CheckPrefix(*prefix)); err != nil {
			return err
		}
		old := read.GetKey().GetKey()
		key := policy.NewKey(old.GetTenant()).WithPrefix(pick(cmd.Flags().Changed("prefix"), *prefix, apikey.PrefixInHint(old.GetHint())))
		if end := old.GetExpiresAt(); end != nil && (oldEnd == nil || end.Seconds < oldEnd.Seconds) {
			oldEnd = end
		}
		id := key.ID().String()
		expiry := &tollgatev1.KeyExpiry{Id: old.GetId(), ExpiresAt: oldEnd, KeepSooner: true} // it may have been expired since the read
		next := &tollgatev1.Key{
			Id: id, Tenant: old.GetTenant(), Scopes: old.GetScopes(), IfSameScopes: true,
			ExpiresAt: newEnd, Replaces: old.GetId(), Name: old.GetName(), Hint: apikey.Hint(key.Reveal()), Sha256: c.proofOf(cmd, key),
		}
		version, err := c.save(cmd, expireKey(expiry), putKey(next))
		if err != nil {
			return err
		}
		what := fmt.Sprintf("key %s replaces %s, which expires %s", id, old.GetId(), when(oldEnd))
		if newEnd != nil {
			what += "; the new key expires " + when(newEnd)
		}
		return c.printSecret(version, what, "key", key.Reveal(), object{"id": id, "oldExpiresAt": when(oldEnd), "expiresAt": when(newEnd)})
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		const tries = 5
		for range tries { // the old key's scopes may change between the read and the write
			if err = rotate(cmd, args); connect.CodeOf(err) != connect.CodeFailedPrecondition || adminclient.IsUnknown(err) {
				break
			}
		}
		return err
	}
	return cmd
}

// expiryToInherit returns a key's expiry but for any grace period, or nil for never. It fails if that has passed, or is not known.
func expiryToInherit(read *tollgatev1.GetKeyResponse) (*timestamppb.Timestamp, error) {
	const advice = "say when the new one is to expire, as with --expires 30d or --expires never"
	old, end := read.GetKey().GetKey(), read.GetOwnExpiry().GetExpiresAt()
	switch {
	case read.GetOwnExpiry() == nil && old.GetExpiresAt() != nil:
		return nil, fmt.Errorf("the keeper cannot tell whether the expiry of key %s is an earlier rotation's grace period: %s", old.Id, advice)
	case end != nil && end.AsTime().Before(time.Now()):
		return nil, fmt.Errorf("key %s has expired: %s", old.Id, advice)
	}
	return end, nil
}

func (c *cli) keyExpire() *cobra.Command {
	cmd := &cobra.Command{
		Use:               "expire KEY WHEN",
		Short:             "Set when a key stops working; unlike a revocation, this can be undone",
		Long:              "Set when a key stops working. Unlike a revocation, this can be undone.\nWHEN is " + expiryForms + ".",
		Example:           "  tollgate key expire " + exampleID + " 30d\n  tollgate key expire " + exampleID + " never",
		Args:              exactly(2),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	keys := c.newKeyReader(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err1 := keys.id(cmd.Context(), args[0])
		at, err2 := parseExpiry(args[1])
		if err := cmp.Or(err1, err2); err != nil {
			return err
		}
		return c.change(cmd, "key "+id+" expires "+when(at), expireKey(&tollgatev1.KeyExpiry{Id: id, ExpiresAt: at}))
	}
	return cmd
}

func (c *cli) getKey(cmd *cobra.Command, keys *keyReader, key string) (*tollgatev1.GetKeyResponse, error) {
	id, err := keys.id(cmd.Context(), key)
	if err != nil {
		return nil, err
	}
	read, err := adminclient.Call(cmd.Context(), c.admin, adminclient.API.GetKey, &tollgatev1.GetKeyRequest{Id: id})
	if sum := sumToSettle(read.GetKey(), key); sum != "" {
		return adminclient.Call(cmd.Context(), c.admin, adminclient.API.GetKey, &tollgatev1.GetKeyRequest{Id: id, Sha256: sum})
	}
	return read, err
}

func (c *cli) keyShow() *cobra.Command {
	cmd := &cobra.Command{
		Use:               "show KEY",
		Short:             "Show a key's id, tenant, scopes and state",
		Example:           "  tollgate key show " + exampleID + "\n  tollgate key show --raw \"$KEY\"",
		Args:              exactly(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	keys := c.newKeyReader(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		read, err := c.getKey(cmd, keys, args[0])
		return c.printKeys(func(yield func(*tollgatev1.KeyInfo, error) bool) { yield(read.GetKey(), err) })
	}
	return cmd
}

func (c *cli) keyList() *cobra.Command {
	return &cobra.Command{
		Use:               "list [TENANT]",
		Short:             "List keys, by id",
		Example:           "  tollgate key list acme",
		Args:              oneTenantOrAll,
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			return c.printKeys(c.admin.Keys(cmd.Context(), optional(args)))
		},
	}
}

func (c *cli) printKeys(list adminclient.List[*tollgatev1.KeyInfo]) error {
	return printList(c, list, 0, []any{"ID", "NAME", "HINT", "CREATED", "TENANT", "STATE", "EXPIRES", "LAST USED", "SCOPES"}, func(info *tollgatev1.KeyInfo) []any {
		k := info.GetKey()
		expired := k.GetExpiresAt() != nil && k.ExpiresAt.AsTime().Before(time.Now())
		state := pick(info.Revoked, "revoked", pick(expired, "expired", pick(info.MaybeRevoked, "maybe-revoked", "active")))
		created := pick(info.CreatedAt == nil, "-", when(info.CreatedAt))
		return []any{k.GetId(), cmp.Or(k.GetName(), "-"), cmp.Or(k.GetHint(), "-"), created, cmp.Or(k.GetTenant(), "-"), state, when(k.GetExpiresAt()), lastUsed(info), strings.Join(k.GetScopes(), " ")}
	})
}
