package store

import "testing"

func TestAnEditIsBookedForEachSectionThatItStamps(t *testing.T) {
	const two = `{"putTenant":{"id":"a"}}, {"putTenant":{"id":%q}}`
	if more := Cost(edit("", two, "b")) - Cost(edit("", two, "a")); more != stampCost {
		t.Errorf("a second section costs %v", more)
	}
}
