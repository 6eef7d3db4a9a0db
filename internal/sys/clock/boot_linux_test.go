package clock

import (
	"testing"
	"time"
)

func TestClocksThatStartApartAgreeOnTheUptime(t *testing.T) {
	first := New(time.Millisecond)
	time.Sleep(200 * time.Millisecond)
	second := New(time.Millisecond)
	a, b := first.Boot(), second.Boot()
	if a.ID == 0 || a.ID != b.ID {
		t.Fatalf("the boots are %v and %v", a, b)
	}
	const slack = 100 * time.Millisecond
	before := a.Uptime + first.Now().Mono
	between := b.Uptime + second.Now().Mono
	if after := a.Uptime + first.Now().Mono; between < before-slack || between > after+slack {
		t.Errorf("one clock read %v, between the other's %v and %v", between, before, after)
	}
}
