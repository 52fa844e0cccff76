package simulator

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/logbackup"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
	"github.com/salvora/blocklace/roster"
)

// Result summarizes a run that has kept every promise.
type Result struct {
	TraceDigest   uint32
	SimulatedTime time.Duration
	RecordCount   int
	// FloorSegmentCount sums the archive segments that the nodes no longer have locally.
	FloorSegmentCount uint32
	// SkipCount counts the nodes that have skipped to their archive.
	SkipCount int
	// FaultCounts has the number of injected faults by name.
	FaultCounts map[string]int
}

// RunSeed runs the consortium, load and faults that seed selects. Each round
// injects faults under load, ends them, and requires convergence under load.
// log may be nil.
func RunSeed(reporter Reporter, seed uint64, log io.Writer) Result {
	return runSeed(reporter, Config{Seed: seed, Log: log})
}

// RunMixedSeed is RunSeed for nodes that are upgraded, downgraded and finalized among the faults.
func RunMixedSeed(reporter Reporter, seed uint64, log io.Writer) Result {
	return runSeed(reporter, Config{Seed: seed, Log: log, StartsAtPreviousVersion: true})
}

// RunArchivedSeed is RunSeed for nodes that keep as little as they can beside their archives, whose stores fail too.
func RunArchivedSeed(reporter Reporter, seed uint64, log io.Writer) Result {
	return runSeed(reporter, Config{Seed: seed, Log: log, HasArchives: true})
}

// RunBackedUpSeed is RunSeed with continuous backups, whose stores fail, and from which all three nodes are restored.
func RunBackedUpSeed(reporter Reporter, seed uint64, log io.Writer) Result {
	return runSeed(reporter, Config{Seed: seed, Log: log, HasBackups: true, HasArchives: seed%3 == 0})
}

// runSeed draws all of the configuration that variant leaves zero.
func runSeed(reporter Reporter, variant Config) Result {
	seed, log, isMixed := variant.Seed, variant.Log, variant.StartsAtPreviousVersion
	random := rand.New(rand.NewPCG(seed, 0))
	config := drawConfig(random)
	config.Seed, config.Log, config.StartsAtPreviousVersion = seed, log, isMixed
	config.HasBackups = variant.HasBackups
	config.SpareCPUPeriod = time.Duration(seed%4/2) * 5 * time.Second
	config.StagedBytes = [...]int{0, 0, 0, 1, 500}[seed%5]
	if config.HasArchives = variant.HasArchives; config.HasArchives {
		config.SegmentBytes = 1 << (10 + seed%2)
	}
	config.Sites = [...][]string{nil, nil, nil, nil, {"a", "a", "b"}, {"a", "b", "a"}, {"b", "a", "a"}}[seed%7]
	s := New(reporter, config)
	s.logf("configuration: %+v", config)
	injector := newInjector(s)
	if isMixed {
		injector.mixVersions()
	}
	if random.IntN(4) > 0 && config.Applicant == 0 {
		s.WaitUntilReady()
	}
	var stops []func()
	for _, organization := range s.Organizations {
		stops = append(stops, organization.StartLoad(drawLoad(random)))
	}
	if config.HasArchives {
		injector.addStoreFaults()
		s.Clock.RunFor(archiveWarmUp)
	}
	if config.HasBackups {
		injector.addBackupFaults()
		s.Clock.RunFor(2 * logbackup.RoundInterval)
	}
	for range 1 + random.IntN(2) {
		injector.injectFaults(s.Clock.DrawDuration(2*time.Second, 8*time.Second))
		s.WaitForSync()
	}
	if random.IntN(4) == 0 {
		injector.checkDegradedService()
	}
	for _, stop := range stops {
		stop()
	}
	s.CheckFinalState()
	if config.HasBackups {
		s.checkBackups()
		for _, stop := range s.stopBackups {
			stop()
		}
	}

	result := Result{TraceDigest: s.TraceDigest(), SimulatedTime: s.Clock.Elapsed(), FaultCounts: injector.counts}
	for _, organization := range s.Organizations {
		result.RecordCount += len(organization.records)
		for _, node := range organization.listRunning() {
			result.SkipCount += min(node.skipCount, 1)
			result.FloorSegmentCount += node.CountFloorSegments()
		}
	}
	return result
}

func drawConfig(random *rand.Rand) Config {
	const millisecond = time.Millisecond
	config := Config{
		OrganizationCount: selectOne(random, 1, 2, 2, 3, 3, 3, 4, 4, 5, 7),
		Settings: roster.Settings{
			MaxBlocksPerSignature: selectOne(random, 1, 3, 16, 256, 256),
			MaxGroupBytes:         selectOne(random, roster.MinGroupBytesLimit, roster.DefaultSettings().MaxGroupBytes),
			SignatureRule:         selectOne(random, block.RuleZIP215, block.RuleZIP215, block.RuleCofactorless),
		},
		RoundTrip: selectOne(random, 2*millisecond, 40*millisecond, 40*millisecond, 200*millisecond),
		Link: simnet.Options{
			MaxJitter:      selectOne(random, 0, millisecond, 20*millisecond),
			BytesPerSecond: selectOne(random, 0, 0, 1<<20),
			WindowBytes:    selectOne(random, 0, 0, 16<<10),
		},
		MaxJobDelay:     selectOne(random, millisecond/10, millisecond, 5*millisecond, 30*millisecond, 100*millisecond),
		MaxClockOffset:  selectOne(random, 0, time.Hour),
		SegmentBytes:    selectOne[int64](random, 0, 2<<10, 16<<10),
		CheckpointBytes: selectOne[int64](random, 0, 1<<10, 16<<10),
		SingleEntry:     random.IntN(5) == 0,
		ReplyLossRate:   selectOne(random, 0, 0.02),
	}
	// The honest organizations form a random connected graph, and at least half
	// of each one's peers are honest, as the fault model requires.
	honestCount := config.OrganizationCount
	if honestCount >= 3 && random.IntN(2) == 0 {
		honestCount -= 1 + random.IntN(honestCount/2)
	}
	if random.IntN(2) == 0 {
		config.Settings.Quota = smallQuota
	}
	if random.IntN(5) == 0 {
		config.Applicant = honestCount - 1
	}
	honestMargins, density := make([]int, honestCount), selectOne(random, 0, 0.3, 1)
	for second := 1; second < config.OrganizationCount; second++ {
		isHonest, parent := second < honestCount, random.IntN(second)
		for first := range second {
			switch {
			case isHonest && (first == parent || random.Float64() < density):
				honestMargins[first]++
				honestMargins[second]++
			case !isHonest && first < honestCount && honestMargins[first] > 0 && random.IntN(4) > 0:
				honestMargins[first]--
			case !isHonest && first >= honestCount:
			default:
				continue
			}
			config.Edges = append(config.Edges, [2]int{first, second})
		}
		if slices.ContainsFunc(config.Edges, func(edge [2]int) bool { return edge[1] == second }) {
			if !isHonest {
				config.Dishonest = append(config.Dishonest, second)
			}
		} else {
			config.OrganizationCount = second
		}
	}
	return config
}

func drawLoad(random *rand.Rand) Load {
	return Load{
		BatchesPerSecond: 0.3 * math.Pow(40, random.Float64()),
		MaxBatchSize:     selectOne(random, 1, 1, 1, 3, 8),
		MaxPayloadBytes:  selectOne(random, 0, 100, 2000),
		ReferenceRate:    selectOne(random, 0, 0.1, 0.8),
		ReadRate:         selectOne(random, 0, 0.5),
		RetryRate:        selectOne(random, 0, 0.5),
		EraseRate:        selectOne(random, 0, 0.05, 0.4),
	}
}
