// Package secureurl checks the addresses to which secrets go, or from which keys come.
package secureurl

import (
	"errors"
	"net/netip"
	"net/url"
)

// Check refuses a URL whose traffic would cross a network unencrypted. Its errors do not repeat the URL.
func Check(text string) error {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.User != nil {
		return errors.New("expected https://HOST[/PATH]")
	}
	address, _ := netip.ParseAddr(parsed.Hostname())
	if parsed.Scheme != "https" && (parsed.Scheme != "http" || !address.IsLoopback()) {
		return errors.New("expected https, or http with a loopback address")
	}
	return nil
}
