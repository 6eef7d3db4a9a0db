package console_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// A tab is a page in headless Chromium. Its methods fail the test.
type tab struct {
	*testing.T
	ctx context.Context
}

func openTab(t *testing.T) tab {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Fatal("this test needs chromium on PATH; `make test` installs it")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)

	messages, read := chromedp.Console(ctx), make(chan struct{})
	t.Cleanup(func() { cancel(); <-read })
	go func() {
		defer close(read)
		for m, err := range messages {
			if err != nil {
				return
			} else if m.IsException() || m.Source == "security" {
				t.Errorf("the page reports: %v", m)
			}
		}
	}()
	b := tab{t, ctx}
	b.do(chromedp.EmulateViewport(1440, 860, chromedp.EmulateScale(1.5)))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.Fatal(err)
	}
}

func (b tab) fill(selector, text string) {
	b.Helper()
	b.do(chromedp.WaitVisible(chromedp.CSS(selector)),
		chromedp.Evaluate[chromedp.Void](fmt.Sprintf("document.querySelector(%q).select()", selector)),
		chromedp.SendKeys(chromedp.CSS(selector), text))
}

func (b tab) click(selector string) {
	b.Helper()
	// A panel that is drawn again each second may replace the element between its being found and clicked.
	err := chromedp.Do(b.ctx, chromedp.Click(chromedp.CSS(selector)))
	for again := 0; again < 3 && err != nil && strings.Contains(err.Error(), "(-32000)"); again++ {
		err = chromedp.Do(b.ctx, chromedp.Click(chromedp.CSS(selector)))
	}
	if err != nil {
		b.Fatal(err)
	}
}

// see waits until the visible text of what selector matches, one element a line, matches pattern.
func (b tab) see(selector, pattern string) {
	b.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility())
		.map(e => (e.innerText ?? "drawing").replace(/\s+/g, " ")).join("\n")`, selector)
	var text string
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		text, _ = chromedp.Run(b.ctx, chromedp.Evaluate[string](script)) // it fails while the page reloads
		if regexp.MustCompile(pattern).MatchString(text) {
			return
		}
	}
	b.Fatalf("%s shows %q, which does not match %s", selector, text, pattern)
}

// press works a button from the keyboard. A click goes to a point, and can miss while panels are still filling and moving.
func (b tab) press(selector string) {
	b.Helper()
	b.see(selector, ".")
	b.do(chromedp.SendKeys(chromedp.CSS(selector), "\r"))
}
