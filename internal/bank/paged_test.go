package bank

import "testing"

func TestItemsThatAreFarApartShareTheirPages(t *testing.T) {
	const apart, last = 97, 1 << 21
	p := byAccount[uint32]()
	for i := uint32(last); i > apart; i -= apart {
		*p.at(i) = i
	}
	for i := range uint32(last + pageSize) {
		isUsed := i > apart && i <= last && (last-i)%apart == 0
		if item := p.find(i); isUsed && (item == nil || *item != i || i >= p.size()) || !isUsed && item != nil && *item != 0 {
			t.Fatalf("item %d is wrong, of %d", i, p.size())
		}
	}
	if most := int(p.direct+last/apart)/pageSize + 1; len(p.items.pages) > most {
		t.Errorf("there are %d pages, and not %d", len(p.items.pages), most)
	}
}
