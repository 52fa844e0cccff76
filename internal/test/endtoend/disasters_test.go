package endtoend

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/objectstore"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/own/logbackup"
	"github.com/salvora/blocklace/internal/test/faultystore"
	"github.com/salvora/blocklace/internal/test/proxy"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/tests3"
)

var measuresDisasters = flag.Bool("disasters", false, "measure the continuous backup for docs/performance.md")

const smallWindowMiB = 64

func skipUnlessDisasters(t *testing.T) {
	if !*measuresDisasters {
		t.Skip("it takes minutes, and its result depends on the machine; -disasters runs it")
	}
}

// startWithRemoteBackup starts organizations. The first has a bucket with versions, 100 ms away, at bucketURL.
func startWithRemoteBackup(t *testing.T, localMiB uint32, organizations ...*organization) (bucketURL string) {
	bucketURL = tests3.Start(t)
	headsURL := tests3.AddBucket(t, bucketURL, "heads")
	tests3.EnableVersions(t, bucketURL)
	relay := testnetwork.Must(proxy.Start())
	t.Cleanup(relay.Close)
	link := &proxy.Link{Target: testnetwork.Must(url.Parse(bucketURL)).Host}
	link.Forward.GetConditions = func() proxy.Conditions { return proxy.Conditions{Delay: 50 * time.Millisecond} }
	link.Backward.GetConditions = link.Forward.GetConditions
	delay := strings.NewReplacer(link.Target, relay.AddLink(link)).Replace
	organizations[0].setArchive(config.Archive{
		URL: delay(bucketURL), HeadsURL: delay(headsURL), KeyFile: generateArchiveKey(t), LocalMiB: localMiB,
		AccessKeyFile: writeTemporaryFile(t, "access-key", tests3.Credentials.AccessKey),
		SecretKeyFile: writeTemporaryFile(t, "secret-key", tests3.Credentials.SecretKey),
	})
	firstPort := testnetwork.Must(devnet.ReservePortRange(len(organizations[0].Nodes)))
	for index, described := range organizations[0].Nodes {
		settings := testnetwork.Must(config.Load(described.Config))
		settings.Monitoring.PprofListen = fmt.Sprint("127.0.0.1:", firstPort+index)
		requireNoError(t, settings.Write(described.Config))
	}
	startAll(organizations...)
	organizations[0].waitForBackup()
	return bucketURL
}

// steadyRecord is an acknowledged append of appendSteadily.
type steadyRecord struct {
	request                 *lacev1.AppendRequest
	id                      string
	acknowledgedAt          time.Time
	erasureTime             time.Duration
	isErasureSent, isErased bool
}

// appendSteadily appends 150 records of 1 KiB per second until ctx ends, and erases every tenth 4 s later.
func (o *organization) appendSteadily(ctx context.Context) (records []*steadyRecord) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for index, ticks := 0, time.Tick(time.Second/150); ctx.Err() == nil; index++ {
		<-ticks
		calls.Go(func() {
			key := fmt.Sprintf("record %08d;", index)
			record := &steadyRecord{request: &lacev1.AppendRequest{Payload: bytes.Repeat([]byte(key), 64), IdempotencyKey: key}}
			receipt, err := o.api.Append(ctx, record.request)
			if err != nil {
				return
			}
			record.id, record.acknowledgedAt = receipt.GetId(), time.Now()
			mutex.Lock()
			records = append(records, record)
			mutex.Unlock()
			if index%10 == 0 && ctxtime.Sleep(ctx, 4*time.Second) {
				sentAt := time.Now()
				_, err = o.api.Erase(ctx, &lacev1.EraseRequest{Ids: []string{record.id}})
				record.isErasureSent, record.isErased, record.erasureTime = true, err == nil, time.Since(sentAt)
			}
		})
	}
	calls.Wait()
	return records
}

func (o *organization) locateBackup() logbackup.Location {
	setup := testnetwork.Must(node.LoadSetup(testnetwork.Must(config.Load(o.Nodes[0].Config))))
	return *testnetwork.Must(setup.LocateBackup(o.t.Context()))
}

// copyHeads returns a store for each head that exists now.
func copyHeads(t *testing.T, location logbackup.Location) (copies []objectstore.Store) {
	for _, name := range testnetwork.Must(location.Heads.List(t.Context(), location.GetHeadDirectory())) {
		length := testnetwork.Must(strconv.Atoi(name[strings.LastIndex(name, "-")+1:]))
		if data, err := location.Heads.Get(t.Context(), name, 0, length); err == nil { // Otherwise it is replaced.
			copies = append(copies, faultystore.New())
			requireNoError(t, copies[len(copies)-1].Put(t.Context(), name, data))
		}
	}
	return copies
}

// countOpened returns how many of the erased records the heads open with objects, or are in plaintext.
func countOpened(
	t *testing.T,
	location logbackup.Location,
	heads []objectstore.Store,
	plaintext []byte,
	records []*steadyRecord,
) (count int) {
	opened := bytes.NewBuffer(slices.Clone(plaintext))
	for _, location.Heads = range heads {
		reader := testnetwork.Must(logbackup.Open(t.Context(), location))
		requireNoError(t, reader.WriteFiles(t.Context(), func(string, int64) (io.Writer, error) { return opened, nil }))
	}
	for _, record := range records {
		if record.isErased && bytes.Contains(opened.Bytes(), []byte(record.request.GetIdempotencyKey())) {
			count++
		}
	}
	return count
}

func TestDisasterTakesOnlyTheLastSeconds(t *testing.T) {
	skipUnlessDisasters(t)
	organizations := createOrganizations(t, 2)
	o, peer, bucketURL := organizations[0], organizations[1], startWithRemoteBackup(t, smallWindowMiB, organizations...)
	location := o.locateBackup()
	ctx, cancel := context.WithCancel(t.Context())
	var records []*steadyRecord
	var load sync.WaitGroup
	load.Go(func() { records = o.appendSteadily(ctx) })
	time.Sleep(10 * time.Second)
	var earlierHeads []objectstore.Store
	for len(earlierHeads) == 0 {
		earlierHeads = copyHeads(t, location)
	}
	time.Sleep(10*time.Second + rand.N(logbackup.RoundInterval))
	for _, process := range o.processes {
		process.Signal(os.Kill)
	}
	lostAt := time.Now()
	cancel()
	load.Wait()
	o.killNodes(0, 1, 2)
	o.timeRestore(nil)

	lostCount, lostTime, erasureTimes := 0, time.Duration(0), []time.Duration(nil)
	for _, record := range records {
		content, _ := o.api.GetContent(newContext(t), &lacev1.GetContentRequest{Id: record.id})
		switch isErased := content.GetState() == lacev1.ContentState_CONTENT_STATE_ERASED; {
		case record.isErased && !isErased:
			t.Errorf("the erased block %s has the state %v", record.id, content.GetState())
		case record.isErasureSent && isErased:
			erasureTimes = append(erasureTimes, record.erasureTime)
		case !bytes.Equal(content.GetPayload(), record.request.GetPayload()):
			lostCount, lostTime = lostCount+1, max(lostTime, lostAt.Sub(record.acknowledgedAt))
		default:
			if receipt, err := o.api.Append(newContext(t), record.request); receipt.GetId() != record.id {
				t.Errorf("the retry of block %s returns %v, %v", record.id, receipt, err)
			}
		}
	}
	t.Logf(
		"of %d records, %d stay erased and %d are lost, from the last %.1f s",
		len(records),
		len(erasureTimes),
		lostCount,
		lostTime.Seconds(),
	)
	slices.Sort(erasureTimes)
	t.Logf("the median erasure takes %v", erasureTimes[len(erasureTimes)/2])
	if lostTime > 5*time.Second {
		t.Error("expected at most 5 s")
	}
	peer.waitForBlock(t, o.appendRecord().String())

	o.waitForBackup()
	o.stopAll()
	heads, versions, ciphertext := copyHeads(t, location), faultystore.New(), []byte(nil)
	tests3.VisitVersions(t, bucketURL, func(name string, data []byte) {
		ciphertext = append(ciphertext, data...)
		requireNoError(t, versions.Put(t.Context(), name, data))
	})
	location.Objects = versions
	count, earlierCount := countOpened(
		t,
		location,
		heads,
		ciphertext,
		records,
	), countOpened(
		t,
		location,
		earlierHeads,
		nil,
		records,
	)
	t.Logf(
		"with %d kept objects, the %d heads open %d erased records, and a deleted head would open %d",
		len(versions.ListAll()),
		len(heads),
		count,
		earlierCount,
	)
	if count > 0 || earlierCount == 0 {
		t.Error("expected none, and some")
	}
}

// The profile attributes the backup's goroutines, and those of the store's connections, to it.
func TestDisasterProtectionTakesLittleCPUTime(t *testing.T) {
	const profileSeconds = 30
	skipUnlessDisasters(t)
	organizations := createOrganizations(t, 2)
	o := organizations[0]
	startWithRemoteBackup(t, smallWindowMiB, organizations...)
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() { o.appendSteadily(ctx) })
	defer load.Wait()
	defer cancel()
	for range 3 {
		address := testnetwork.Must(config.Load(o.Nodes[o.findLeader()].Config)).Monitoring.PprofListen
		source := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", address, profileSeconds)
		command := exec.CommandContext(t.Context(), "go", "tool", "pprof", "-top", "-nodefraction=0", "-unit=s",
			"-focus=logbackup|objectstore|aws|persistConn", source)
		command.Env = append(os.Environ(), "PPROF_TMPDIR="+t.TempDir())
		output := testnetwork.Must(command.CombinedOutput())
		match := regexp.MustCompile(`accounting for ([\d.]+)s.* of ([\d.]+)s total`).FindSubmatch(output)
		if match == nil {
			t.Fatalf("the profile has no sum:\n%s", output)
		}
		coreShare := testnetwork.Must(strconv.ParseFloat(string(match[1]), 64)) / profileSeconds
		t.Logf("the backup takes %.4f core, of the leader's %s s in %d s", coreShare, match[2], profileSeconds)
		if coreShare >= 0.02 {
			t.Error("expected less than 0.02 core")
		}
	}
}
