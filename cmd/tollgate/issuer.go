package main

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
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
				if info.FetchError != "" {
					keys += " (cannot refresh: " + info.FetchError + ")"
				}
				return []any{info.Issuer.Id, info.Issuer.Issuer, info.Issuer.Audience, few(info.Issuer.Tenants), keys}
			})
		},
	}
}

func (c *cli) jwt() *cobra.Command { return noun("jwt", "Revoke JWTs", c.jwtRevoke()) }

func (c *cli) jwtRevoke() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke ISSUER-ID",
		Short: "Revoke tokens, or all that some subjects have been issued so far",
		Long: `Revoke tokens by their jti, or all that some subjects have been issued so far. That is for good, and all in one change.

No region allows a call sent 2 s after this is saved. With --wait, the command returns only
when every gate has the change or has stopped answering: no call sent after that is allowed.

A subject can sign in again. Clocks may differ, so the tokens that it is issued in the next 4 s may be refused too.`,
		Example: "  tollgate jwt revoke main --subject alice --wait\n  tollgate jwt revoke main --jti 7f3c9a",
		Args:    exactly(1),
	}
	jtis := cmd.Flags().StringArray("jti", nil, "a token's jti claim; may be repeated")
	subjects := cmd.Flags().StringArray("subject", nil, "a sub claim, or ISSUER-ID/SUB; may be repeated")
	// This is as for `key revoke`, where a comment says what it gains, why it is off and when to turn it on.
	wait := cmd.Flags().Bool("wait", false, "return only when no gate can allow these tokens")
	cmd.MarkFlagsOneRequired("jti", "subject")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var changes []*tollgatev1.Change
		for _, jti := range *jtis {
			if looksLikeJWT(jti) {
				return errors.New("nothing was revoked: --jti takes the claim of that name, and not the whole token")
			}
			changes = append(changes, revokeJWT(&tollgatev1.JwtRevocation{Issuer: args[0], Jti: jti}))
		}
		// Headers, logs and why name a subject as ISSUER-ID/SUB. A sub could begin like that too, so both readings are revoked.
		for _, subject := range *subjects {
			if sub, isPrincipal := strings.CutPrefix(subject, args[0]+"/"); isPrincipal && jwt.IsSubject(sub) {
				changes = append(changes, revokeJWT(&tollgatev1.JwtRevocation{Issuer: args[0], Subject: sub}))
				if !jwt.IsSubject(subject) {
					continue
				}
			}
			changes = append(changes, revokeJWT(&tollgatev1.JwtRevocation{Issuer: args[0], Subject: subject}))
		}
		version, err := c.save(cmd, changes...)
		if err != nil {
			return err
		}
		what := "revoked " + count(len(*jtis), "token") + " and " + count(len(*subjects), "subject")
		if !*wait {
			return c.printSaved(version, what, nil)
		}
		enforced, err := c.enforce(cmd.Context(), version)
		if err != nil {
			return err
		}
		if err := c.printSaved(version, what, object{"enforced": asJSON(enforced)}); err != nil || c.json {
			return err
		}
		return printEnforced(enforced)
	}
	return c.repeatable(cmd)
}

func looksLikeJWT(s string) bool { return strings.HasPrefix(s, "eyJ") && jwt.HasShape([]byte(s)) }

func revokeJWT(r *tollgatev1.JwtRevocation) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_RevokeJwt{RevokeJwt: r}}
}
