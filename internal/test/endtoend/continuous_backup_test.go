package endtoend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/tests3"
)

// waitForBackup returns once the continuous backup has everything that was acknowledged before the call.
func (o *organization) waitForBackup() {
	calledAt := time.Now()
	waitUntil(o.t, func() error {
		leader := o.nodeAPIs[o.findLeader()]
		maxAge := time.Since(calledAt)
		status, err := leader.GetStatus(newContext(o.t), &lacev1.GetStatusRequest{})
		if age := status.GetBackupAge(); err == nil && (age == nil || age.AsDuration() >= maxAge || maxAge < 3*time.Second) {
			return fmt.Errorf("the backup's age is %v, expected below %v; problems: %q", age, maxAge, status.GetProblems())
		}
		return err
	})
}

func (o *organization) restoreFromArchive() {
	o.killNodes(0, 1, 2)
	for _, node := range o.Nodes {
		requireNoError(o.t, os.RemoveAll(node.DataDirectory))
		runLace(o.t, "restore", "--from-archive", "--config", node.Config)
	}
	startAll(o)
}

func generateArchiveKey(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "archive.key")
	runLace(t, "key", "generate", path)
	return path
}

func TestContinuousBackupOutlastsTheLossOfAllDisks(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	o, peer := organizations[0], organizations[1]
	settings := config.Archive{Directory: t.TempDir(), KeyFile: generateArchiveKey(t), LocalMiB: 1}
	o.setArchive(settings)
	requireLaceFails(t, "holds no backup", "restore", "--from-archive", "--config", o.Nodes[0].Config)
	startAll(organizations...)
	var targets []string
	for range 16 {
		targets = append(targets, peer.appendRecord().String())
	}
	o.waitForBlock(t, targets[len(targets)-1])
	o.appendLargeBlocks(targets)
	o.waitUntilFirstSegmentIsDeleted()
	keyed := &lacev1.AppendRequest{Payload: []byte("keyed"), IdempotencyKey: "key"}
	receipt, err := o.api.Append(newContext(t), keyed)
	requireNoError(t, err)
	erased, load := o.appendRecord().String(), startLoad(o)
	o.waitForBackup()

	t.Log("another leader continues the backup")
	leaderIndex := o.findLeader()
	o.killNodes(leaderIndex)
	load.waitForProgress()
	o.startNodes(leaderIndex)
	_, err = o.api.Erase(newContext(t), &lacev1.EraseRequest{Ids: []string{erased}})
	requireNoError(t, err)
	load.stop()
	o.waitUntilReady()

	for range 2 { // The restored cluster continues it too.
		o.waitForBackup()
		o.restoreFromArchive()
		o.checkContent(load.listAcknowledged())
		content, err := o.api.GetContent(newContext(t), &lacev1.GetContentRequest{Id: erased})
		if content.GetState() != lacev1.ContentState_CONTENT_STATE_ERASED {
			t.Errorf("the erased record reads as %v with error %v", content, err)
		}
		if repeated, err := o.api.Append(newContext(t), keyed); repeated.GetId() != receipt.GetId() {
			t.Errorf("the retry returns %v and %v, expected block %s", repeated, err, receipt.GetId())
		}
		load.resume()
		load.waitForProgress()
		load.stop()
		peer.waitForBlock(t, o.appendRecord().String())
	}

	o.stopAll()
	runLace(t, "check", "--config", o.Nodes[0].Config)
	requireNoError(t, os.Rename(settings.Directory, settings.Directory+".volume"))
	requireNoError(t, os.Mkdir(settings.Directory, 0o700))
	requireLaceFails(t, "mount or create", "config", "check", "--config", o.Nodes[0].Config)
	requireNoError(t, os.Remove(settings.Directory)) // It fails if the empty mount point was written to.
	requireNoError(t, os.Rename(settings.Directory+".volume", settings.Directory))
	directories, err := filepath.Glob(settings.Directory + "/*/records/*/*")
	requireNoError(t, err)
	for _, directory := range directories[:len(directories)/2] {
		requireNoError(t, os.RemoveAll(directory))
	}
	requireLaceFails(t, "the backup is damaged", "check", "--config", o.Nodes[0].Config)
	settings.KeyFile = generateArchiveKey(t)
	o.setArchive(settings)
	requireLaceFails(t, "another archive.key_file", "config", "check", "--config", o.Nodes[0].Config)
}

func TestRestoreFromTheContinuousBackupUndoesNoAcknowledgedErasure(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	o, peer := organizations[0], organizations[1]
	o.setArchive(config.Archive{Directory: t.TempDir(), KeyFile: generateArchiveKey(t)})
	startAll(organizations...)
	id := o.appendRecord().String()
	o.waitForBackup()
	peer.killNodes(0, 1, 2)
	erased := make(chan error)
	go func() {
		_, err := o.api.Erase(newContext(t), &lacev1.EraseRequest{Ids: []string{id}})
		for _, process := range o.processes {
			process.Signal(os.Kill)
		}
		erased <- err
	}()
	peer.startNodes(0, 1, 2)
	requireNoError(t, <-erased)
	o.restoreFromArchive()
	content, err := o.api.GetContent(newContext(t), &lacev1.GetContentRequest{Id: id})
	if content.GetState() != lacev1.ContentState_CONTENT_STATE_ERASED {
		t.Errorf("the erased record reads as %v with error %v", content, err)
	}
}

func TestRecoverRefusesASurvivorThatIsOlderThanTheContinuousBackup(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	o := organizations[0]
	o.setArchive(config.Archive{Directory: t.TempDir(), KeyFile: generateArchiveKey(t)})
	startAll(organizations...)
	loseFirstNodes := func() {
		o.killNodes(0, 1)
		for _, node := range o.Nodes[:2] {
			requireNoError(t, os.RemoveAll(node.DataDirectory))
		}
	}
	o.appendRecord()
	o.waitForBackup()
	loseFirstNodes()
	o.recoverFromSecondSite()

	o.killNodes(2)
	payloadByID := map[string]string{o.appendRecord().String(): "record"}
	o.waitForBackup()
	loseFirstNodes()
	o.startNodes(0, 1, 2)
	o.waitForMonitoring(2, "/readyz", http.StatusServiceUnavailable, "node 2 may lack acknowledged records")
	requireLaceFails(t, "lace restore --from-archive", "--profile", o.Profile, "recover", "--accept-risk")
	o.restoreFromArchive()
	o.checkContent(payloadByID)
}

func TestContinuousBackupRefusesABucketWithVersions(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	o := organizations[0]
	settings := config.Archive{
		URL: tests3.Start(t), KeyFile: generateArchiveKey(t),
		AccessKeyFile: writeTemporaryFile(t, "access-key", tests3.Credentials.AccessKey),
		SecretKeyFile: writeTemporaryFile(t, "secret-key", tests3.Credentials.SecretKey),
	}
	versioned := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Amz-Version-Id", "1")
	}))
	defer versioned.Close()
	settings.HeadsURL = versioned.URL + "/bucket"
	o.setArchive(settings)
	requireLaceFails(t, "set archive.heads_url", "config", "check", "--config", o.Nodes[0].Config)

	settings.HeadsURL = settings.URL + "/other"
	o.setArchive(settings)
	runLace(t, "config", "check", "--config", o.Nodes[0].Config)
	startAll(organizations...)
	payloadByID := map[string]string{o.appendRecord().String(): "record"}
	o.waitForBackup()
	o.restoreFromArchive()
	o.checkContent(payloadByID)
}
