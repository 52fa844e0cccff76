package objectstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/salvora/blocklace/internal/base/objectstore"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/faultystore"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/tests3"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkConformance(t *testing.T, store objectstore.Store) {
	ctx, content := t.Context(), make([]byte, 9<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	expectNames := func(directory string, expected ...string) {
		t.Helper()
		names, err := store.List(ctx, directory)
		if slices.Sort(names); err != nil || !slices.Equal(names, expected) {
			t.Errorf("List(%s) returns %q and %v, expected %q", directory, names, err, expected)
		}
	}
	expectNames("a")
	requireSuccess(t, store.Put(ctx, "a/large", []byte("replaced")))
	for _, name := range []string{"a/large", "a/b/nested", "ab/other"} {
		requireSuccess(t, store.Put(ctx, name, content[:len(content)>>(len(name)-len("a/large"))]))
	}
	expectNames("a", "a/large")
	expectNames("a/b", "a/b/nested")
	for _, span := range [][2]int{{0, len(content)}, {0, 1}, {len(content) - 1, 1}, {4<<20 - 7, 5000}} {
		data, err := store.Get(ctx, "a/large", span[0], span[1])
		if err != nil || !bytes.Equal(data, content[span[0]:][:span[1]]) {
			t.Errorf("Get of offset and length %v returns other bytes, or %v", span, err)
		}
	}
	for _, span := range [][2]int{{0, len(content) + 1}, {len(content) - 1, 2}, {len(content) + 5, 1}} {
		if _, err := store.Get(ctx, "a/large", span[0], span[1]); !errors.Is(err, objectstore.ErrNotFound) {
			t.Errorf("Get of offset and length %v returns %v, expected ErrNotFound", span, err)
		}
	}
	for range 2 {
		requireSuccess(t, store.Delete(ctx, "a/large"))
	}
	for _, name := range []string{"a/large", "never/created"} {
		if _, err := store.Get(ctx, name, 0, 1); !errors.Is(err, objectstore.ErrNotFound) {
			t.Errorf("Get(%s) returns %v, expected ErrNotFound", name, err)
		}
	}
	requireSuccess(t, objectstore.Probe(ctx, store, "a"))
	expectNames("a")
}

func TestDirectoryConforms(t *testing.T) {
	checkConformance(t, objectstore.WithTimeouts(objectstore.Directory{FS: vfs.Default, Root: t.TempDir()}))
}

func TestFaultyStoreConformsWithoutFaults(t *testing.T) { checkConformance(t, faultystore.New()) }

func openS3(t *testing.T, url string, keys objectstore.Credentials) objectstore.Store {
	location, err := objectstore.ParseLocation(url)
	requireSuccess(t, err)
	store := objectstore.NewS3(objectstore.S3Options{
		Location: location, GetCredentials: func() (objectstore.Credentials, error) { return keys, nil },
	})
	t.Cleanup(store.Close)
	return store
}

func TestS3Conforms(t *testing.T) {
	url := tests3.Start(t)
	checkConformance(t, openS3(t, url+"/some/prefix/", tests3.Credentials))
	wrongKeys := objectstore.Credentials{AccessKey: tests3.Credentials.AccessKey, SecretKey: "wrong"}
	_, err := openS3(t, url, wrongKeys).Get(t.Context(), "some/prefix/ab/other", 0, 1)
	if err == nil || !strings.Contains(err.Error(), "SignatureDoesNotMatch") {
		t.Errorf("a wrong secret key gives %v", err)
	}

	location, err := objectstore.ParseLocation(url)
	requireSuccess(t, err)
	unversioned := objectstore.NewS3(objectstore.S3Options{
		Location: location, RefusesVersions: true,
		GetCredentials: func() (objectstore.Credentials, error) { return tests3.Credentials, nil },
	})
	defer unversioned.Close()
	requireSuccess(t, unversioned.Put(t.Context(), "heads/first", []byte("first")))
	tests3.EnableVersions(t, url)
	if err := unversioned.Put(t.Context(), "heads/second", []byte("second")); !errors.Is(err, objectstore.ErrVersioned) {
		t.Errorf("Put in a bucket with versions returns %v, expected ErrVersioned", err)
	}
	if _, err := unversioned.Get(t.Context(), "heads/second", 0, 1); !errors.Is(err, objectstore.ErrNotFound) {
		t.Errorf("Get of the refused object returns %v, expected ErrNotFound", err)
	}
}

func TestS3FollowsNoRedirect(t *testing.T) {
	var requestCount atomic.Int32
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer other.Close()
	endpoint := httptest.NewServer(http.RedirectHandler(other.URL, http.StatusTemporaryRedirect))
	defer endpoint.Close()
	_, err := openS3(t, endpoint.URL+"/bucket", tests3.Credentials).Get(t.Context(), "a/b", 0, 1)
	if err == nil || requestCount.Load() > 0 {
		t.Errorf("Get returns %v after %d requests to another server", err, requestCount.Load())
	}
}

func TestDirectoryThatIsNotMountedIsNeitherCreatedNorEmpty(t *testing.T) {
	store := objectstore.Directory{FS: vfs.Default, Root: filepath.Join(t.TempDir(), "volume")}
	_, getErr := store.Get(t.Context(), "a/b", 0, 1)
	_, listErr := store.List(t.Context(), "a")
	for _, err := range []error{getErr, listErr, store.Put(t.Context(), "a/b", nil), store.Delete(t.Context(), "a/b")} {
		if err == nil || errors.Is(err, objectstore.ErrNotFound) {
			t.Errorf("an operation returns %v, expected a failure", err)
		}
	}
	if _, err := os.Stat(store.Root); err == nil {
		t.Error("the directory was created")
	}
}

func TestObjectInDirectorySurvivesPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		disk := simdisk.New(seed)
		requireSuccess(t, objectstore.Directory{FS: disk.FS(), Root: "."}.Put(t.Context(), "a/b/c", []byte("content")))
		disk.PowerLoss()
		data, err := objectstore.Directory{FS: disk.FS(), Root: "."}.Get(t.Context(), "a/b/c", 0, 7)
		if string(data) != "content" {
			t.Fatalf("seed %d: Get returns %q and %v", seed, data, err)
		}
	}
}

func TestHungStoreDelaysOneCallerAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner, released := faultystore.New(), make(chan struct{})
		store := objectstore.WithTimeouts(inner)
		requireSuccess(t, store.Put(t.Context(), "a/b", []byte("x")))
		inner.SetHook(func(faultystore.Operation, string) error { <-released; return nil })
		timeGet := func(ctx context.Context) (time.Duration, error) {
			start := time.Now()
			_, err := store.Get(ctx, "a/b", 0, 1)
			return time.Since(start).Round(time.Second), err
		}
		if elapsed, err := timeGet(t.Context()); err == nil || elapsed != 5*time.Second {
			t.Errorf("the first Get returns %v after %v, expected a failure after 5 s", err, elapsed)
		}
		if elapsed, err := timeGet(t.Context()); err == nil || elapsed != 0 {
			t.Errorf("the next Get returns %v after %v, expected a failure at once", err, elapsed)
		}
		time.Sleep(time.Second)
		go func() { _, _ = timeGet(t.Context()) }()
		synctest.Wait()
		if elapsed, err := timeGet(t.Context()); err == nil || elapsed != 0 {
			t.Errorf("a Get beside the trial returns %v after %v, expected a failure at once", err, elapsed)
		}
		close(released)
		synctest.Wait()
		_, err := timeGet(t.Context())
		requireSuccess(t, err)
	})
}

func TestParseLocation(t *testing.T) {
	for text, expected := range map[string]string{
		"https://s3.example.com/bucket":        "{https://s3.example.com bucket }",
		"HTTP://[::1]:9000/bucket/a/b/":        "{http://[::1]:9000 bucket a/b/}",
		"s3://bucket/prefix":                   "",
		"https://s3.example.com/":              "",
		"https://key:secret@example.com/b":     "",
		"https://example.com/bucket?secret=12": "",
	} {
		location, err := objectstore.ParseLocation(text)
		if expected == "" && (err == nil || strings.Contains(err.Error(), "secret")) ||
			expected != "" && fmt.Sprint(location) != expected {
			t.Errorf("ParseLocation(%q) returns %v and %v, expected %q", text, location, err, expected)
		}
	}
}
