package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/salvora/blocklace/internal/base/dialer"
)

const (
	nodeCount   = 3
	maxInterval = 2 * time.Second
	// maxRotationInterval bounds how long an inbox key can rebuild an erased salt.
	maxRotationInterval = 90 * 24 * time.Hour
)

// problemList collects every problem of a file, so that one run reports them all.
type problemList []error

func (p *problemList) add(format string, arguments ...any) {
	*p = append(*p, fmt.Errorf(format, arguments...))
}

func (p *problemList) checkAddress(key, address string, isRequired bool) {
	if address == "" {
		if isRequired {
			p.add("%s is required", key)
		}
		return
	}
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		p.add("%s is %q, expected host:port", key, address)
	}
}

func (p *problemList) checkInterval(key string, interval Duration) {
	if interval.Duration < 0 || interval.Duration > maxInterval {
		p.add("%s is %s, expected 0 to %s", key, interval, maxInterval)
	}
}

func (c *Config) validate() error {
	var problems problemList
	for _, setting := range c.listPaths() {
		if *setting.value == "" {
			problems.add("%s is required", setting.key)
		}
	}
	c.Archive.validate(&problems)
	c.Mesh.validate(&problems)
	c.API.OIDC.validate(&problems)
	problems.checkInterval("signing.publish_interval", c.Signing.PublishInterval)
	if interval := c.Inbox.RotationInterval.Duration; interval != 0 &&
		(interval < time.Second || interval > maxRotationInterval) {
		problems.add("inbox.rotation_interval is %s, expected 1s to %s", interval, maxRotationInterval)
	}
	problems.checkAddress("api.listen", c.API.Listen, true)
	problems.checkAddress("monitoring.listen", c.Monitoring.Listen, false)
	problems.checkAddress("monitoring.pprof_listen", c.Monitoring.PprofListen, false)
	if c.Log.Level < slog.LevelDebug || c.Log.Level > slog.LevelError {
		problems.add(`log.level is %d, expected "debug", "info", "warn" or "error"`, c.Log.Level)
	}
	if c.Log.Format != "json" && c.Log.Format != "text" {
		problems.add(`log.format is %q, expected "json" or "text"`, c.Log.Format)
	}
	return errors.Join(problems...)
}

func (m *Mesh) validate(problems *problemList) {
	problems.checkAddress("mesh.listen", m.Listen, true)
	problems.checkAddress("mesh.sibling_listen", m.SiblingListen, false)
	if m.SiblingListen != "" && len(m.Siblings) == 0 {
		problems.add("mesh.sibling_listen requires mesh.siblings, with that address of each node")
	}
	problems.checkInterval("mesh.flush_interval", m.FlushInterval)
	if _, err := dialer.ParseProxy(m.Proxy); err != nil {
		problems.add("mesh.proxy: %w", err)
	}
	if m.Degree < 0 || m.Degree > MaxDegree {
		problems.add("mesh.degree is %d, expected 0 to %d", m.Degree, MaxDegree)
	}
	if len(m.Siblings) != 0 && len(m.Siblings) != nodeCount {
		problems.add(
			"mesh.siblings has %d addresses, expected %d: one per node index, this node included",
			len(m.Siblings),
			nodeCount,
		)
	}
	for i, address := range m.Siblings {
		problems.checkAddress(fmt.Sprintf("mesh.siblings[%d]", i), address, true)
	}
	m.validateSites(problems)
	isListed := make(map[string]bool)
	for i, peer := range m.Peers {
		key := fmt.Sprintf("mesh.peers[%d]", i)
		if peer.Member == "" {
			problems.add("%s.member is required", key)
		} else if isListed[strings.ToLower(peer.Member)] {
			problems.add("%s.member %q is listed twice", key, peer.Member)
		}
		isListed[strings.ToLower(peer.Member)] = true
		if peer.PrimaryNodeIndex < 0 || peer.PrimaryNodeIndex >= nodeCount {
			problems.add("%s.primary_node_index is %d, expected 0, 1 or 2", key, peer.PrimaryNodeIndex)
		}
		problems.checkAddress(key+".address", peer.Address, false)
	}
}

func (m *Mesh) validateSites(problems *problemList) {
	// Two spellings of one name would count as two sites.
	for i, name := range m.Sites {
		if m.Sites[i] = strings.ToLower(strings.TrimSpace(name)); m.Sites[i] == "" {
			problems.add("mesh.sites[%d] is empty, expected the name of that node's site", i)
		}
	}
	if len(m.Sites) != 0 && len(m.Sites) != nodeCount {
		problems.add("mesh.sites has %d names, expected %d: one per node index", len(m.Sites), nodeCount)
	} else if m.RequireTwoSites && len(slices.Compact(slices.Clone(m.Sites))) < 2 {
		problems.add("mesh.require_two_sites requires at least two different names in mesh.sites")
	}
}
