// Where-the-time-goes runs the main job with lacebench in several steps, and prints where its time went.
// A step such as 30x150 has 30 organizations with 150 appends/s each; 30x150-tmpfs keeps their data in memory.
// Without steps, it only analyzes OUTPUT_DIRECTORY again. See journal/where-the-time-goes.md.
//
//	go build -o bin/ ./cmd/lace ./cmd/lacebench
//	go run ./journal/experiments/where-the-time-goes OUTPUT_DIRECTORY 30x150 30x600 50x150-tmpfs
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	// Only the appends that are scheduled in this window count. The profiles start before it and end after it.
	windowFrom, windowTo = 5 * time.Second, 29 * time.Second
	stepTimeout          = 110 * time.Second
	minStepDuration      = 45 * time.Second
	// With more pairs of a block and a node than maxExposureCount, lacebench times a sample of the blocks. The step then
	// has a row in the overview, but no table.
	maxExposureCount = 70_000_000
	// baseRate is the appends per second and organization of the full network.
	baseRate = 150
)

// workloadFormat is the fault-free part of workloads/peak-300.json, with the limits of peak-30.json.
const workloadFormat = `{"name": %[1]q, "seed": 109, "duration_s": 30, "organization_count": %[2]d,
"network": {"topology": "random", "degree": %[3]d, "sites": ["0-%[4]d"], "rtt_ms": [[40]], "internal_rtt_ms": 0},
"streams": [{"operation": "append", "organizations": "0-%[4]d", "rate": [[0, %[5]d], [30, %[5]d]], "zipf": 0.4,
  "payload_bytes": [[85, 200, 1000], [14, 1000, 4000], [1, 4000, 64000]],
  "reference_fraction": 0.1, "target_age_s": [0, 5]}],
"limits": [
  {"metric": "visibility_ms", "statistic": "p99", "at_most": 300, "from_s": 5, "to_s": 29},
  {"metric": "ack_ms", "statistic": "p99", "at_most": 20, "from_s": 5, "to_s": 29},
  {"metric": "visibility_ms", "statistic": "max", "at_most": 10000},
  {"metric": "duplicate_count", "at_most": 0}]}
`

// Indexes of the limits in workloadFormat.
const (
	visibilityLimitIndex = iota
	ackLimitIndex
	maxVisibilityLimitIndex
	duplicateLimitIndex
)

var (
	lacebenchPath  = flag.String("lacebench", "bin/lacebench", "`path` of lacebench, with lace beside it")
	diskDirectory  = flag.String("data-directory", "/var/tmp", "`directory` on the measured disk")
	tmpfsDirectory = flag.String("tmpfs-directory", "/dev/shm", "`directory` for the steps that end in -tmpfs")
	totalTimeout   = flag.Duration("timeout", 12*time.Minute, "time after which the remaining steps are skipped")
	stepPattern    = regexp.MustCompile(`^([3-9]|[1-9]\d+)x([1-9]\d*)(-tmpfs)?$`)
)

// step is one run of lacebench. Its files are in the subdirectory Name of the output directory.
type step struct {
	Name                    string
	OrganizationCount, Rate int
	IsOnTmpfs               bool
	// Failure says why the step has no report.
	Failure string
}

// series is the content of series.json in the output directory.
type series struct {
	Costs unitCosts
	Steps []step
}

func main() {
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("usage: where-the-time-goes [FLAG...] OUTPUT_DIRECTORY [STEP...]")
	}
	if flag.NArg() > 1 {
		if err := runSeries(flag.Arg(0), flag.Args()[1:]); err != nil {
			log.Fatal(err)
		}
	}
	if err := printSeries(flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func runSeries(outputDirectory string, stepNames []string) (err error) {
	var steps []step
	for index, name := range stepNames {
		match := stepPattern.FindStringSubmatch(name)
		if match == nil {
			return fmt.Errorf("step %q does not match %v", name, stepPattern)
		}
		next := step{Name: fmt.Sprintf("%02d-%s", index+1, name), IsOnTmpfs: match[3] != ""}
		next.OrganizationCount, _ = strconv.Atoi(match[1])
		next.Rate, _ = strconv.Atoi(match[2])
		steps = append(steps, next)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, *totalTimeout)
	defer cancel()
	var record series
	if record.Costs, err = measureUnitCosts(*diskDirectory); err != nil {
		return err
	}
	for _, next := range steps {
		directory := filepath.Join(outputDirectory, next.Name)
		if err := errors.Join(os.MkdirAll(outputDirectory, 0o700), os.Mkdir(directory, 0o700)); err != nil {
			return err
		}
		log.Println("step", next.Name)
		if deadline, _ := ctx.Deadline(); ctx.Err() != nil || time.Until(deadline) < minStepDuration {
			next.Failure = "skipped for lack of time"
		} else if err := runStep(ctx, next, directory); err != nil {
			next.Failure = err.Error()
		}
		record.Steps = append(record.Steps, next)
		data, err := json.MarshalIndent(record, "", " ")
		if err := errors.Join(err, os.WriteFile(filepath.Join(outputDirectory, "series.json"), data, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

// selectDegree keeps degree^2 / organizationCount, and so the hop counts, close to those of 20 peers among 300.
func selectDegree(organizationCount int) int {
	degree := int(math.Round(20 * math.Sqrt(float64(organizationCount)/300)))
	return degree + degree*organizationCount%2 // A regular graph needs an even product.
}

func runStep(ctx context.Context, s step, directory string) error {
	parentDirectory := *diskDirectory
	if s.IsOnTmpfs {
		parentDirectory = *tmpfsDirectory
	}
	dataDirectory, err := os.MkdirTemp(parentDirectory, "where-the-time-goes-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dataDirectory) //nolint:errcheck // lacebench deletes the data unless it is killed.
	count, workloadPath := s.OrganizationCount, filepath.Join(directory, "workload.json")
	workloadText := fmt.Appendf(nil, workloadFormat, s.Name, count, selectDegree(count), count-1, count*s.Rate)
	var profiled []string
	for organization := 2; organization < count; organization += 5 {
		profiled = append(profiled, strconv.Itoa(organization))
	}
	if err := os.WriteFile(workloadPath, workloadText, 0o600); err != nil {
		return err
	}
	sampleInterval := 1
	if 30*count*s.Rate*3*count > maxExposureCount {
		sampleInterval = 16
	}

	ctx, cancel := context.WithTimeoutCause(ctx, stepTimeout, fmt.Errorf("no result within %v", stepTimeout))
	defer cancel()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	command := exec.CommandContext(ctx, *lacebenchPath, "run", workloadPath, "--json", "--no-inspection",
		"--data-directory", dataDirectory, "--output-directory", directory, "--audit-timeout", "25s",
		"--sample-interval", strconv.Itoa(sampleInterval),
		"--profile", strings.Join(profiled, ","), "--profile-from", "4s", "--profile-duration", "26s")
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.WaitDelay = 10 * time.Second // After that it is killed, and its nodes with it.
	var report, messages strings.Builder
	command.Stdout, command.Stderr = &report, &messages
	if err := command.Start(); err != nil {
		return err
	}
	go enforceResourceLimits(ctx, abort, dataDirectory)
	sampled := make(chan samples)
	go func() { sampled <- collectSamples(ctx, command.Process.Pid, dataDirectory) }()
	exitErr := errors.Join(command.Wait(), context.Cause(ctx))
	abort(nil)
	data, err := json.Marshal(<-sampled)
	err = errors.Join(err, os.WriteFile(filepath.Join(directory, "samples.json"), data, 0o600),
		os.WriteFile(filepath.Join(directory, "report.json"), []byte(report.String()), 0o600),
		os.WriteFile(filepath.Join(directory, "lacebench.log"), []byte(messages.String()), 0o600))
	if report.Len() == 0 { // A run that fails its limits exits with 1, but has a report.
		return errors.Join(err, exitErr)
	}
	return err
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}
