package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/internal/sys/textfile"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

func (c *cli) certificate() *cobra.Command {
	return noun("certificate", "Shut out a node's stolen or retired certificate", &cobra.Command{
		Use:   "revocation CERT",
		Short: "Print the text that revokes a node's certificate",
		Long: `Print the text that revokes a node's certificate. By itself this changes nothing.

Append the text to ca.pem on every node, and send each SIGHUP. A node then closes its links to
whoever holds that certificate's key, and refuses new ones. Its other links stay up.`,
		Example: "  tollgate certificate revocation cluster/us-east/gate-0/cert.pem >> cluster/ca.pem",
		Args:    exactly(1),
		RunE: func(_ *cobra.Command, args []string) error {
			cert, err := textfile.ReadFile(args[0])
			if err != nil {
				return err
			}
			text, err := pki.Revocation(cert)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			return c.print(map[string]string{"revocation": string(text)}, "%s", strings.TrimSuffix(string(text), "\n"))
		},
	})
}
