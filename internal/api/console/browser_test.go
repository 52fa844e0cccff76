package console_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/salvora/blocklace/internal/test/testtool"
)

var screenshotDirectory = flag.String(
	"screenshots",
	"",
	"write a screenshot of each browser test's last page to this directory",
)

const browserTimeout = 2 * time.Minute

// page is a tab of a headless Chromium.
type page struct {
	t       *testing.T
	context context.Context
}

// openPage starts a browser at url. The test fails if the page throws or violates its security policy.
func openPage(t *testing.T, url string) *page {
	t.Helper()
	options := slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(testtool.FindProgram(t, "chromium", "chromium-browser", "google-chrome")),
		chromedp.WSURLReadTimeout(browserTimeout),
		chromedp.DisableGPU,
		chromedp.IgnoreCertErrors,
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost"),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
	})
	timeoutContext, cancelTimeout := context.WithTimeout(context.WithoutCancel(t.Context()), browserTimeout)
	allocatorContext, cancelAllocator := chromedp.NewExecAllocator(timeoutContext, options...)
	tabContext, cancelTab := chromedp.NewContext(allocatorContext)
	p := &page{t: t, context: tabContext}

	messages := chromedp.Console(tabContext)
	var reader sync.WaitGroup
	reader.Go(func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.Source != "network" && (message.IsException() || message.Type == "error") {
				t.Errorf("browser console: %s", message)
			}
		}
	})
	t.Cleanup(func() {
		if *screenshotDirectory != "" {
			p.saveScreenshot(filepath.Join(*screenshotDirectory, t.Name()+".png"))
		}
		cancelTab()
		cancelAllocator()
		cancelTimeout()
		reader.Wait()
	})
	p.runActions(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url))
	return p
}

func (p *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.context, actions...); err != nil {
		p.t.Fatalf("browser action: %v", err)
	}
}

func evaluateScript[T any](p *page, format string, arguments ...any) T {
	p.t.Helper()
	script := fmt.Sprintf(format, arguments...)
	result, err := chromedp.Run(p.context, chromedp.Evaluate[T](script))
	if err != nil {
		p.t.Fatalf("evaluate %s: %v", script, err)
	}
	return result
}

func (p *page) countElements(selector string) int {
	p.t.Helper()
	return evaluateScript[int](p, "document.querySelectorAll(%q).length", selector)
}

// waitForText polls, also across page loads, until a displayed element that matches selector contains expected.
func (p *page) waitForText(selector, expected string) {
	p.t.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)]
		.filter((element) => element.checkVisibility()).map((element) => element.textContent)`, selector)
	var lastTexts []string
	for p.context.Err() == nil {
		if texts, err := chromedp.Run(p.context, chromedp.Evaluate[[]string](script)); err == nil {
			lastTexts = texts
		}
		if slices.ContainsFunc(lastTexts, func(text string) bool { return strings.Contains(text, expected) }) {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
	p.t.Fatalf("elements %q have the texts %q, expected one that contains %q", selector, lastTexts, expected)
}

// clickElement finds and clicks in one step, so that a concurrent redraw cannot replace the element in between.
func (p *page) clickElement(selector string) {
	p.t.Helper()
	p.waitForText(selector, "")
	evaluateScript[bool](p, `document.querySelector(%q).dispatchEvent(new MouseEvent("click", {bubbles: true}))`, selector)
}

func (p *page) submitInput(selector, text string) {
	p.t.Helper()
	p.waitForText(selector, "")
	evaluateScript[string](p, `document.querySelector(%q).value = ""`, selector)
	p.runActions(chromedp.SendKeys(chromedp.CSS(selector), text+"\r"))
}

func (p *page) saveScreenshot(path string) {
	evaluateScript[bool](p, "document.activeElement.blur(), true")
	image, err := chromedp.Run(p.context, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(path, image, 0o644)
	}
	if err != nil {
		p.t.Errorf("save screenshot %s: %v", path, err)
	}
}
