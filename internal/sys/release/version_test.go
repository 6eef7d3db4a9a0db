package release

import "testing"

func TestABuildKnowsItsVersion(t *testing.T) {
	for _, c := range []struct{ given, module, want string }{
		{unnamed, "v1.2.3", "1.2.3"},
		{unnamed, "v0.0.0-20270108130000-b0896ce2aaaa+dirty", "0.0.0-20270108130000-b0896ce2aaaa+dirty"},
		{unnamed, "(devel)", unnamed},
		{unnamed, "", unnamed},
		{"1.2.4-rc.1", "v1.2.3", "1.2.4-rc.1"},
	} {
		if got := versionOf(c.given, c.module); got != c.want {
			t.Errorf("given %q in module %q, the version is %q", c.given, c.module, got)
		}
	}
}
