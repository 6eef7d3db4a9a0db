package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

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
		issuer := args[0]
		issuers := sync.OnceValues(func() ([]*tollgatev1.IssuerInfo, error) { return adminclient.Collect(c.admin.Issuers(cmd.Context())) })
		exists := func(id string) (bool, error) {
			all, err := issuers()
			return slices.ContainsFunc(all, func(i *tollgatev1.IssuerInfo) bool { return i.Issuer.GetId() == id }), err
		}
		var changes []*tollgatev1.Change
		for _, jti := range *jtis {
			changes = append(changes, revokeJWT(&tollgatev1.JwtRevocation{Issuer: issuer, Jti: jti}))
		}
		for _, subject := range *subjects {
			readings, err := readSubject(issuer, subject, exists)
			if err != nil {
				return rejected(err)
			}
			for _, sub := range readings {
				changes = append(changes, revokeJWT(&tollgatev1.JwtRevocation{Issuer: issuer, Subject: sub}))
			}
		}
		if err := policy.Validate(changes); err != nil { // here, so that a whole token is not even sent
			return rejected(err)
		}
		version, err := c.save(cmd, changes...)
		if err != nil {
			return err
		}
		var enforced *tollgatev1.EnforceResponse
		if *wait {
			if enforced, err = c.enforce(cmd.Context(), version); err != nil {
				return err
			}
		}
		what := "revoked " + count(len(*jtis), "token") + " and " + count(len(*subjects), "subject")
		isKnown, err := exists(issuer)
		if err != nil {
			c.warnings = append(c.warnings, fmt.Sprintf("could not find out whether there is an issuer %q: %v", issuer, err))
		} else if !isKnown {
			what += ", of an issuer that has been deleted"
		}
		return c.printRevoked(version, what, object{}, enforced, isKnown)
	}
	return c.repeatable(cmd)
}

// readSubject returns the subs that a --subject may mean. Headers, logs and why name a subject as ISSUER-ID/SUB.
// A sub could begin like that too, so both readings are revoked.
func readSubject(issuer, subject string, issuerExists func(string) (bool, error)) ([]string, error) {
	named, sub, _ := strings.Cut(subject, "/")
	switch {
	case !jwt.IsPrincipal(subject):
		return []string{subject}, nil
	case named == issuer && jwt.IsSubject(subject):
		return []string{sub, subject}, nil
	case named == issuer:
		return []string{sub}, nil
	}
	isAnothers, err := issuerExists(named)
	if isAnothers {
		return nil, fmt.Errorf("that is a subject of the issuer %s, so name that one. If a sub of %s really begins so, write %[2]s/ before it", named, issuer)
	}
	return []string{subject}, err
}

func revokeJWT(r *tollgatev1.JwtRevocation) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_RevokeJwt{RevokeJwt: r}}
}
