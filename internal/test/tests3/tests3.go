// Package tests3 runs SeaweedFS as an S3 server for a test, on loopback and without telemetry.
package tests3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/salvora/blocklace/internal/base/objectstore"
	"github.com/salvora/blocklace/internal/base/subprocess"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// Credentials are the only ones that the server accepts.
var Credentials = objectstore.Credentials{AccessKey: "test-access-key", SecretKey: "test-secret-key"}

const (
	bucket       = "history"
	startTimeout = 3 * time.Minute
	identities   = `{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}],
		"actions": ["Admin", "Read", "List", "Write"]}]}`
)

var portFlags = []string{
	"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port",
	"filer.port.grpc",
}

// Start returns the URL of a new bucket. It skips the test if the program weed is missing, except in CI.
func Start(t testing.TB) (url string) {
	t.Helper()
	program, directory := testtool.FindProgram(t, "weed"), t.TempDir()
	identitiesPath, logPath := filepath.Join(directory, "s3.json"), filepath.Join(directory, "server.log")
	firstPort, err := devnet.ReservePortRange(len(portFlags))
	if err == nil {
		err = os.WriteFile(identitiesPath, fmt.Appendf(nil, identities, Credentials.AccessKey, Credentials.SecretKey), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	arguments := []string{
		program, "-logdir=" + directory, "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=64",
		"-volume.minFreeSpace=0", "-s3", "-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-s3.config=" + identitiesPath,
	}
	for index, flag := range portFlags {
		arguments = append(arguments, "-"+flag+"="+strconv.Itoa(firstPort+index))
	}
	server, err := subprocess.Start(subprocess.Options{Arguments: arguments, LogPath: logPath})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		server.Kill()
		// The server creates a socket file for most ports, whatever its directory.
		for port := firstPort; port < firstPort+len(portFlags); port++ {
			paths, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-%d.sock", port))
			for _, path := range paths {
				_ = os.Remove(path)
			}
		}
	})
	endpoint := "http://127.0.0.1:" + strconv.Itoa(firstPort)
	if err := createBucket(t, endpoint); err != nil {
		log, _ := os.ReadFile(logPath)
		t.Fatalf("create a bucket: %v\n%s", err, log)
	}
	return endpoint + "/" + bucket
}

// EnableVersions makes the bucket at a URL of Start keep what is deleted.
func EnableVersions(t testing.TB, url string) {
	t.Helper()
	configuration := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
	input := &s3.PutBucketVersioningInput{Bucket: new(bucket), VersioningConfiguration: configuration}
	if _, err := newClient(strings.TrimSuffix(url, "/"+bucket)).PutBucketVersioning(t.Context(), input); err != nil {
		t.Fatal(err)
	}
}

func newClient(endpoint string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: objectstore.DefaultRegion, UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: Credentials.AccessKey, SecretAccessKey: Credentials.SecretKey}, nil
		}),
	})
}

// createBucket waits until the server has started.
func createBucket(t testing.TB, endpoint string) (err error) {
	client := newClient(endpoint)
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if _, err = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucket)}); err == nil {
			break
		}
	}
	// From its first volume until 15 s after its start, the server delays writes, which a node would take for an outage.
	for count := 0; count < 2 && err == nil; count++ {
		input := &s3.PutObjectInput{Bucket: new(bucket), Key: new("first"), Body: strings.NewReader("first")}
		_, err = client.PutObject(t.Context(), input)
	}
	return err
}

// AddBucket returns the URL of another bucket on the server of a URL of Start.
func AddBucket(t testing.TB, url, name string) string {
	t.Helper()
	endpoint := strings.TrimSuffix(url, "/"+bucket)
	if _, err := newClient(endpoint).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name}); err != nil {
		t.Fatal(err)
	}
	return endpoint + "/" + name
}

// VisitVersions passes every version that the bucket at a URL of Start has kept to visit.
func VisitVersions(t testing.TB, url string, visit func(name string, data []byte)) {
	t.Helper()
	client := newClient(strings.TrimSuffix(url, "/"+bucket))
	pages := s3.NewListObjectVersionsPaginator(client, &s3.ListObjectVersionsInput{Bucket: new(bucket)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, version := range page.Versions {
			input := &s3.GetObjectInput{Bucket: new(bucket), Key: version.Key, VersionId: version.VersionId}
			object, err := client.GetObject(t.Context(), input)
			if err != nil {
				t.Fatal(err)
			}
			data, err := io.ReadAll(object.Body)
			if err = errors.Join(err, object.Body.Close()); err != nil {
				t.Fatal(err)
			}
			visit(*version.Key, data)
		}
	}
}
