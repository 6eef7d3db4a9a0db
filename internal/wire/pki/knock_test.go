package pki

import (
	"slices"
	"testing"
)

// The TypeScript client's test has the same authority and the same word.
func TestAnOperatorsKnockIsTheOneThatOtherClientsOffer(t *testing.T) {
	got := OperatorKnocks([]byte("-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n"))
	if !slices.Equal(got, []string{"tollgate/operator/ebbc30a3892c2f6cdc63caf3006a4946"}) {
		t.Errorf("it offers %q", got)
	}
}
