package main

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

func (c *cli) issuer() *cobra.Command {
	return noun("issuer", "Set, delete and list the identity providers whose JWTs stand in place of keys", c.issuerPut(), c.issuerDelete(), c.issuerList())
}

func (c *cli) issuerPut() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put ID",
		Short: "Accept an identity provider's JWTs",
		Long: `Accept an identity provider's JWTs, or replace all of an issuer's settings.
A token is decided as the tenant that its claim names, with the scopes of its scope claim. Rules see it as Key::"ID/SUB".`,
		Example: `  tollgate issuer put main --issuer https://login.example --audience api --tenant-claim org --tenants '*' --jwks-url https://login.example/jwks.json
  tollgate issuer put partner --issuer https://id.acme.example --audience api --tenants acme --jwks keys.json`,
		Args: exactly(1),
	}
	issuer, f := new(tollgatev1.Issuer), cmd.Flags()
	f.StringVar(&issuer.Issuer, "issuer", "", "what a token's iss must be")
	f.StringVar(&issuer.Audience, "audience", "", "what a token's aud must be or hold")
	f.StringVar(&issuer.TenantClaim, "tenant-claim", "", "the `claim` that names a token's tenant; not needed with just one tenant")
	f.StringSliceVar(&issuer.Tenants, "tenants", nil, "the tenants that its tokens may name, or * for any")
	file := f.String("jwks", "", "a `file` with its public keys as a JSON Web Key Set, or - for standard input")
	f.StringVar(&issuer.JwksUrl, "jwks-url", "", "in place of --jwks: an HTTPS `address` from which keepers keep fetching them")
	for _, name := range []string{"issuer", "audience", "tenants"} {
		cmd.MarkFlagRequired(name)
	}
	cmd.MarkFlagsOneRequired("jwks", "jwks-url")
	cmd.MarkFlagsMutuallyExclusive("jwks", "jwks-url")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if issuer.Id = args[0]; *file != "" {
			if issuer.Jwks, err = readAll(*file); err != nil {
				return err
			}
		}
		put := &tollgatev1.Change{Kind: &tollgatev1.Change_PutIssuer{PutIssuer: issuer}}
		if err := policy.Validate([]*tollgatev1.Change{put}); err != nil { // here, so that a private key is not even sent
			return err
		}
		return c.change(cmd, "gates accept the JWTs of issuer "+issuer.Id, put)
	}
	return c.repeatable(cmd)
}

func (c *cli) issuerDelete() *cobra.Command {
	return c.repeatable(&cobra.Command{
		Use:     "delete ID",
		Short:   "Refuse all of an issuer's JWTs; its revocations are kept",
		Example: "  tollgate issuer delete partner",
		Args:    exactly(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			isIt := func(i *tollgatev1.IssuerInfo) bool { return i.Issuer.GetId() == args[0] }
			if err := mustExist(c, "issuer "+args[0], c.admin.Issuers(cmd.Context()), isIt); err != nil {
				return err
			}
			return c.change(cmd, "deleted issuer "+args[0], deleteIssuer(args[0]))
		},
	})
}

func deleteIssuer(id string) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteIssuer{DeleteIssuer: &tollgatev1.IssuerRef{Id: id}}}
}

func (c *cli) issuerList() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List issuers, with the keys that gates have for each",
		Example: "  tollgate issuer list",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return printList(c, c.admin.Issuers(cmd.Context()), 0, []any{"ID", "ISSUER", "AUDIENCE", "TENANTS", "KEYS"}, func(info *tollgatev1.IssuerInfo) []any {
				keys := cmp.Or(strings.Join(info.Keys, ", "), "none")
				for _, why := range info.UnusableKeys {
					keys += " (left out: " + why + ")"
				}
				if info.FetchError != "" {
					keys += " (cannot refresh: " + info.FetchError + ")"
				}
				return []any{info.Issuer.Id, info.Issuer.Issuer, info.Issuer.Audience, few(info.Issuer.Tenants), keys}
			})
		},
	}
}
