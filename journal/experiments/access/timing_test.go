//go:build ignore

// Package access times appends, reads and watches with each kind of credential. With -plain it uses only an unlimited
// static token, which a build from before them accepts too.
//
//	TMPDIR=/dev/shm go test journal/experiments/access/timing_test.go -v -args -lace bin/lace
package access

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testprovider"
)

var (
	binary  = flag.String("lace", "", "the program of the nodes")
	isPlain = flag.Bool("plain", false, "use only an unlimited static token")
)

func check(err error) { testnetwork.Must(0, err) }

func measureMedian(count int, call func()) time.Duration {
	durations := make([]time.Duration, count)
	for i := range durations {
		start := time.Now()
		call()
		durations[i] = time.Since(start)
	}
	slices.Sort(durations)
	return durations[count/2].Round(time.Microsecond)
}

// readNodeSeconds returns the CPU time of the processes whose arguments name directory.
func readNodeSeconds(directory string) (seconds float64) {
	for _, process := range testnetwork.Must(procfs.AllProcs()) {
		if arguments, _ := process.CmdLine(); strings.Contains(strings.Join(arguments, " "), directory) {
			seconds += testnetwork.Must(process.Stat()).CPUTime()
		}
	}
	return seconds
}

// measureCPU returns the microseconds of all three nodes per call, with 64 callers.
func measureCPU(directory string, count int, call func(index int)) float64 {
	start := readNodeSeconds(directory)
	var callers sync.WaitGroup
	for first := range 64 {
		callers.Go(func() {
			for index := first; index < count; index += 64 {
				call(index)
			}
		})
	}
	callers.Wait()
	return (readNodeSeconds(directory) - start) * 1e6 / float64(count)
}

func TestTiming(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	manifest := testnetwork.Must(devnet.Create(directory, devnet.Options{Organizations: devnet.ListOrganizations(1)}))
	base := testnetwork.Must(client.LoadProfile(manifest.Organizations[0].Profile))
	names, profiles := []string{"token"}, map[string]client.Profile{"token": base}
	if !*isPlain {
		provider, authority := testprovider.Start(t), testprovider.NewAuthority(t)
		secret, limited := auth.GenerateToken("limited", auth.Append, auth.ReadContent)
		limited.Kinds = []string{"settlement"}
		for _, node := range manifest.Organizations[0].Nodes {
			settings := testnetwork.Must(config.Load(node.Config))
			settings.API.ClientAuthorities = authority.Path
			settings.API.OIDC = config.OIDC{
				Issuer:      provider.URL,
				Audience:    testprovider.Audience,
				Authorities: provider.AuthorityPath,
			}
			check(settings.Write(node.Config))
			check(auth.SaveFile(settings.API.Tokens, append(testnetwork.Must(auth.LoadFile(settings.API.Tokens)), limited,
				auth.Token{Name: "certificate", Certificate: "CN=app", Rights: auth.AllRights()},
				auth.Token{Name: "claims", Claims: []string{"groups=apps"}, Rights: auth.AllRights()})))
		}
		base.TokenFile = ""
		add := func(name, token string) {
			profile := base
			if profile.Token = token; token == "" {
				profile.CertificateFile = filepath.Join(t.TempDir(), "client.pem")
				authority.Issue(profile.CertificateFile, "app", time.Hour)
			}
			names, profiles[name] = append(names, name), profile
		}
		add("limited", secret)
		add("certificate", "")
		add("jwt", provider.IssueToken("app", "apps"))
		add("jwt-11KiB", provider.IssueToken("app", "apps", strings.Repeat("g", 8000)))
	}
	defer testnetwork.Must(devnet.Start(ctx, *binary, manifest)).Stop()
	open := func(name string) *client.Client {
		return testnetwork.Must(client.New(profiles[name], client.Options{}))
	}
	record := &lacev1.AppendRequest{Kind: "settlement", Terms: make([]byte, 200)}
	for range 3 {
		for _, name := range names {
			api := open(name)
			read := &lacev1.GetContentRequest{Id: testnetwork.Must(api.Append(ctx, record)).GetId()}
			appendRecord := func() { testnetwork.Must(api.Append(ctx, record)) }
			readRecord := func() { testnetwork.Must(api.GetContent(ctx, read)) }
			fmt.Printf(
				"%-12s append %v, read %v; CPU µs per append %.0f, per read %.0f\n",
				name,
				measureMedian(500, appendRecord),
				measureMedian(500, readRecord),
				measureCPU(
					directory,
					10_000,
					func(int) { appendRecord() },
				),
				measureCPU(directory, 5000, func(int) { readRecord() }),
			)
			api.Close()
		}
	}
	const decisionCount = 20_000
	api := open("token")
	fmt.Printf("CPU µs per proposal %.0f\n", measureCPU(directory, decisionCount, func(index int) {
		kind := map[bool]string{true: "fraud", false: "settlement"}[index%2000 == 0]
		testnetwork.Must(api.Propose(ctx, &lacev1.AppendRequest{Kind: kind, Terms: record.GetTerms()}))
	}))
	replay := func(name string, includesTerms bool) {
		api := open(name)
		defer api.Close()
		fmt.Printf("watch of all, %s, terms %t: %v\n", name, includesTerms, measureMedian(5, func() {
			count := 0
			for response, err := range api.FollowDecisions(ctx, &lacev1.WatchDecisionsRequest{IncludeTerms: includesTerms}) {
				check(err)
				if count += len(response.GetChanges()); count >= decisionCount-10 {
					break
				}
			}
		}))
	}
	if replay("token", false); !*isPlain {
		replay("token", true)
		replay("limited", false)
		replay("limited", true)
		fmt.Printf("list of the 10 fraud cases: %v\n", measureMedian(9, func() {
			testnetwork.Must(api.ListDecisions(ctx, &lacev1.ListDecisionsRequest{Filter: &lacev1.DecisionFilter{Kind: "fraud"}}))
		}))
	}
}
