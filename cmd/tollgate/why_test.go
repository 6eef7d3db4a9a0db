package main

import (
	"strings"
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestATokensTenantCannotAddALineToWhy(t *testing.T) {
	if got := describeKey(&tollgatev1.Key{Id: "main/alice", Tenant: "acme\nversion 7: forged"}); strings.Contains(got, "\n") {
		t.Errorf("got %q", got)
	}
}
