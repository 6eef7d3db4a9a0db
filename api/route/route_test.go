package route

import (
	"testing"
)

func TestTagsNeverChange(t *testing.T) {
	if got := TagOf("acme").KeyPrefix(); got != "tg_18ccf483_" {
		t.Errorf("acme's keys begin with %s, and those that have been issued do not", got)
	}
}

func TestTagIn(t *testing.T) {
	if tag, ok := TagIn(TagOf("acme").KeyPrefix() + "secret"); !ok || tag != TagOf("acme") {
		t.Errorf("got %v, %v", tag, ok)
	}
	for _, key := range []string{"", "tg_", "tg_0123abcd", "tg_0123abcdefghijklmnop", "tg_0123abcx_secret", "sk_0123abcd_secret"} {
		if tag, ok := TagIn(key); ok {
			t.Errorf("%q has the tag %v", key, tag)
		}
	}
	if tag, _ := TagIn("tg_ffffffff_forged"); tag.Shard() >= Shards {
		t.Errorf("a forged tag has the shard %d", tag.Shard())
	}
}
