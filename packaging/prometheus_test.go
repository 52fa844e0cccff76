package packaging

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/subprocess"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/proxy"
	"github.com/salvora/blocklace/internal/test/testdevnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

type prometheus struct {
	t        *testing.T
	address  string
	deadline time.Time
}

// startPrometheus scrapes nodes and evaluates alerts.yml.
func startPrometheus(t *testing.T, program string, nodes []devnet.NodeManifest) *prometheus {
	var targets []string
	for _, node := range nodes {
		targets = append(targets, strings.TrimPrefix(node.MonitoringURL, "http://"))
	}
	directory, address := t.TempDir(), testnetwork.Must(devnet.FindFreeAddresses(1))[0]
	configuration := fmt.Appendf(nil, `global: {scrape_interval: 1s, evaluation_interval: 500ms}
rule_files: [%q]
scrape_configs: [{job_name: lace, static_configs: [{targets: %s}]}]
`, testnetwork.Must(filepath.Abs("alerts.yml")), testnetwork.Must(json.Marshal(targets)))
	configurationPath, logPath := filepath.Join(directory, "prometheus.yml"), filepath.Join(directory, "log")
	if err := os.WriteFile(configurationPath, configuration, 0o600); err != nil {
		t.Fatal(err)
	}
	process := testnetwork.Must(subprocess.Start(subprocess.Options{LogPath: logPath, Arguments: []string{
		program,
		"--config.file",
		configurationPath,
		"--storage.tsdb.path",
		directory + "/data",
		"--web.listen-address",
		address,
	}}))
	t.Cleanup(func() {
		if process.Kill(); t.Failed() {
			t.Log(readFile(t, logPath))
		}
	})
	return &prometheus{t: t, address: address, deadline: time.Now().Add(90 * time.Second)}
}

func (p *prometheus) callAPI(path string, data any) error {
	response, err := http.Get("http://" + p.address + "/api/v1/" + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := struct {
		Error string
		Data  any
	}{Data: data}
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil || body.Error == "" {
		return err
	}
	return fmt.Errorf("status %d: %s", response.StatusCode, body.Error)
}

func (p *prometheus) waitUntil(description string, check func() error) {
	p.t.Helper()
	for err := check(); err != nil; err = check() {
		if time.Now().After(p.deadline) {
			p.t.Errorf("%s: %v", description, err)
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// waitForSeries waits until query returns a number whose series has all of labels.
func (p *prometheus) waitForSeries(query string, labels ...string) {
	p.t.Helper()
	p.waitUntil(query, func() error {
		var data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
		if err := p.callAPI("query?query="+url.QueryEscape(query), &data); err != nil {
			return err
		}
		for _, series := range data.Result {
			if series.Value[1] != "NaN" && !slices.ContainsFunc(labels, func(l string) bool { return series.Metric[l] == "" }) {
				return nil
			}
		}
		return fmt.Errorf("the result is %v, expected a number with the labels %q", data.Result, labels)
	})
}

func listSubmatches(pattern, text string) (submatches []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		submatches = append(submatches, match[1])
	}
	return submatches
}

func (p *prometheus) checkDashboard() {
	var dashboard struct {
		Templating struct {
			List []struct{ Type, Query string }
		}
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	if err := json.Unmarshal(
		[]byte(readFile(p.t, "dashboard.json")),
		&dashboard,
	); err != nil ||
		len(dashboard.Panels) == 0 {
		p.t.Fatalf("dashboard.json has %d panels, and the error %v", len(dashboard.Panels), err)
	}
	variables := strings.NewReplacer("$job", "lace", "$instance", ".+", "$__rate_interval", "1m")
	for _, variable := range dashboard.Templating.List {
		if variable.Type == "query" {
			arguments := regexp.MustCompile(`^label_values\((.+), (\w+)\)$`).FindStringSubmatch(variable.Query)
			p.waitForSeries(variables.Replace(arguments[1]), arguments[2])
		}
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			p.waitForSeries(variables.Replace(target.Expr), listSubmatches(`\{\{(\w+)}}`, target.LegendFormat)...)
		}
	}
}

// checkRules requires that each rule evaluates, and that each of its selectors matches a series. An alert that does not
// fire has no result, so alerts_test.yml covers its condition.
func (p *prometheus) checkRules() {
	var data struct {
		Groups []struct {
			Rules []struct{ Name, Query, Health, LastError string }
		}
	}
	if err := p.callAPI("rules", &data); err != nil || len(data.Groups) != 1 {
		p.t.Fatalf("Prometheus has the rule groups %v and the error %v, expected one group", data.Groups, err)
	}
	for _, rule := range data.Groups[0].Rules {
		if rule.Health != "ok" {
			p.t.Errorf("rule %s is %s: %s", rule.Name, rule.Health, rule.LastError)
		}
		for _, selector := range listSubmatches(`(?:^|[^:\w])((?:lace_\w+|up\b)(?:\{[^}]*})?)`, rule.Query) {
			p.waitForSeries(selector, "job", "instance")
		}
	}
	// The annotations name metrics too, and print these labels.
	for _, name := range listSubmatches(`[^:](lace_\w+)`, readFile(p.t, "alerts.yml")) {
		p.waitForSeries(name)
	}
	p.waitForSeries("lace_peer_lag_blocks", "peer")
	p.waitForSeries("lace_certificate_expiry_timestamp_seconds", "certificate")
}

func TestDashboardAndAlertsWorkOnScrapedNodes(t *testing.T) {
	program := testtool.FindProgram(t, "prometheus")
	network := testdevnet.StartProxied(
		t,
		devnet.ListOrganizations(2),
		func(_, _ testdevnet.Node) time.Duration { return 0 },
	)
	server := startPrometheus(t, program, network.Organizations[0].Nodes)
	api := testnetwork.Must(client.Open(network.Organizations[0].Profile))
	var appender sync.WaitGroup
	t.Cleanup(appender.Wait)
	appender.Go(func() {
		defer api.Close()
		for ctxtime.Sleep(t.Context(), 20*time.Millisecond) {
			_, _ = api.Append(t.Context(), &lacev1.AppendRequest{Payload: []byte("record")})
		}
	})
	for nodeIndex := range 3 {
		siblings := [2]testdevnet.Node{{0, nodeIndex}, {0, (nodeIndex + 1) % 3}}
		network.SetConditions(siblings[0], siblings[1], proxy.Conditions{Delay: 200 * time.Millisecond})
		network.SetConditions(siblings[0], testdevnet.Node{1, nodeIndex}, proxy.Conditions{Delay: 250 * time.Millisecond})
	}

	server.waitForSeries(`ALERTS{alertname="LaceSlowPeer",subject="org-1"}`)
	server.waitForSeries(`ALERTS{alertname="LaceSlow",cause="sibling_link",subject="org-0/0-2"}`)
	server.waitForSeries(`ALERTS{alertname="LaceAppendLatency"}`)
	server.waitForSeries(`lace_link_round_trip_seconds{peer_name="org-1/0"} > 0.4`)
	server.waitForSeries("min(sum by (stage) (lace_stage_duration_seconds_count)) > 0")
	server.waitForSeries(`lace_stage_wait_seconds{stage="append_commit"} > 0.1`)
	server.waitForSeries(`lace_api_call_duration_seconds_count{call="StreamAppend"} > 0`)
	server.checkDashboard()
	server.checkRules()
}
