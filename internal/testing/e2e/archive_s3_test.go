//go:build integration

package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// s3Proxy stands between the voters and the S3 server that scripts/with-seaweedfs started.
type s3Proxy struct {
	objectstore.Config
	// intercept, unless nil, runs before each request, and returns true to drop it.
	intercept atomic.Pointer[func(*http.Request) bool]
}

func startS3Proxy(t *testing.T) *s3Proxy {
	endpoint, err := url.Parse(os.Getenv("S3_TEST_ENDPOINT"))
	if err != nil || endpoint.Host == "" {
		t.Fatal("S3_TEST_ENDPOINT is not a URL; run the test under scripts/with-seaweedfs")
	}
	proxy, forwarder := &s3Proxy{}, httputil.NewSingleHostReverseProxy(endpoint)
	forwarder.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if intercept := proxy.intercept.Load(); intercept != nil && (*intercept)(request) {
			panic(http.ErrAbortHandler)
		}
		forwarder.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	proxy.Location, proxy.CredentialsFile = "s3://quorlog/"+rand.Text()+"?endpoint="+server.URL, filepath.Join(t.TempDir(), "credentials")
	proxy.writeSecret(t, os.Getenv("AWS_SECRET_ACCESS_KEY"))
	return proxy
}

func (p *s3Proxy) writeSecret(t *testing.T, secret string) {
	contents := fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", os.Getenv("AWS_ACCESS_KEY_ID"), secret)
	requireNoError(t, os.WriteFile(p.CredentialsFile, contents, 0o600))
}

func (p *s3Proxy) setInterceptor(intercept func(*http.Request) bool) { p.intercept.Store(&intercept) }

func hangRequest(request *http.Request) bool {
	_, _ = io.Copy(io.Discard, request.Body) // The server notices a closed connection only after the body.
	<-request.Context().Done()
	return true
}

func TestS3Outages(t *testing.T) {
	t.Parallel()
	for name, intercept := range map[string]func(*http.Request) bool{"reset": func(*http.Request) bool { return true }, "hang": hangRequest} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			proxy := startS3Proxy(t)
			testArchiveOutage(startPlannedCluster(t, planArchiveCluster(t, proxy.Config)), func(isDown bool) {
				proxy.setInterceptor(func(request *http.Request) bool { return isDown && intercept(request) })
			})
		})
	}
}

func TestS3WithSlowAndPagedRepliesServesReadsAndARestore(t *testing.T) {
	t.Parallel()
	proxy := startS3Proxy(t)
	store, err := objectstore.Open(proxy.Config)
	requireNoError(t, err)
	// These keys fill the first page of a listing.
	var writes errgroup.Group
	writes.SetLimit(8)
	for number := range 1100 {
		writes.Go(func() error {
			return store.PutObject(t.Context(), fmt.Sprint("0/", number), objectstore.NewTextContents("x"))
		})
	}
	requireNoError(t, writes.Wait())
	var hasContinued atomic.Bool
	proxy.setInterceptor(func(request *http.Request) bool {
		hasContinued.CompareAndSwap(false, request.URL.Query().Has("continuation-token"))
		time.Sleep(250 * time.Millisecond)
		return false
	})
	config := planArchiveCluster(t, proxy.Config)
	cluster := startPlannedCluster(t, config)
	offset := cluster.archiveEvent("archived")
	cluster.waitForStatus(hasArchived(cluster.appendFiller(1)))
	expected := cluster.requireEqualLogs()
	cluster.loseAllDisks()
	startRestore(t, config).waitForExit(0, fmt.Sprintf("The archive ends at offset %d,", len(expected)))
	cluster = startPlannedCluster(t, config)
	cluster.requireDuplicate("archived", offset)
	if !reflect.DeepEqual(readLog(t, cluster.GetMember("follower-1")), expected) || !hasContinued.Load() {
		t.Errorf("the restored log differs, or no listing had a second page (%t)", hasContinued.Load())
	}
}

func TestS3UploadSurvivesTheLossOfTheLeaderAndOfTheUploader(t *testing.T) {
	t.Parallel()
	proxy := startS3Proxy(t)
	config := planArchiveCluster(t, proxy.Config)
	config.VoterCount = 5
	config.BasePort = reserveBasePort(t, config.CountMembers())
	cluster := startPlannedCluster(t, config)
	load := cluster.startLoad()
	killDuringUpload := func(name string) {
		started, released := make(chan struct{}), make(chan struct{})
		defer close(released)
		reportStart := sync.OnceFunc(func() { close(started) })
		proxy.setInterceptor(func(request *http.Request) bool {
			if request.Method == http.MethodPut {
				reportStart()
				<-released
			}
			return false
		})
		select {
		case <-started:
		case <-time.After(waitTimeout):
			t.Fatal("no upload started")
		}
		requireNoError(t, cluster.Kill(name))
		load.waitForProgress()
	}
	cluster.waitForStatus(hasArchived(1))
	leader, _ := cluster.findLeader()
	killDuringUpload(leader)
	killDuringUpload(cluster.waitForStatus(hasArchived(cluster.appendFiller(1))).Archive.Uploader)
	cluster.archiveEvent("after-failover")
	load.verifyTrace()
}

// findObjectKey returns the key of the object that holds the event at offset. The store must hold one cluster.
func findObjectKey(t *testing.T, store objectstore.Store, offset event.Offset) (key string) {
	reader := archive.NewReader(store, waitTimeout)
	listings, err := reader.ListClusters(t.Context(), event.ClusterID{})
	requireNoError(t, err)
	for _, listing := range listings {
		histories, err := reader.FindHistories(t.Context(), listing)
		requireNoError(t, err)
		requireNoError(t, reader.ScanObjects(t.Context(), histories.Catalogs[0], func(object archive.ScannedObject) error {
			if key == "" && object.End.EndOffset > offset {
				key = object.GetKey()
			}
			return object.Damage
		}))
	}
	if key == "" {
		t.Fatalf("no object holds offset %d", offset)
	}
	return key
}

func TestS3RefusedKeysAndCorruptObjectsAreReported(t *testing.T) {
	t.Parallel()
	proxy, secret := startS3Proxy(t), os.Getenv("AWS_SECRET_ACCESS_KEY")
	cluster := startPlannedCluster(t, planArchiveCluster(t, proxy.Config))
	proxy.writeSecret(t, secret+"-wrong")
	cluster.restartAll()
	refused := cluster.waitForStatus(hasWarning("signature"))
	proxy.writeSecret(t, secret)
	store, err := objectstore.Open(proxy.Config)
	requireNoError(t, err)
	requireStatusCode(t, postEvent(t, cluster.GetMember("gateway-1"), "first"), http.StatusCreated)
	cluster.waitForStatus(hasArchived(1))
	// The objects before this one hold only batches without events. Their number depends on when the archiver ran.
	firstKey := findObjectKey(t, store, 0)
	corruptFirstObject := func() {
		requireNoError(t, store.PutObject(t.Context(), firstKey, objectstore.NewTextContents("garbage")))
	}
	corruptFirstObject()
	cluster.archiveEvent("second")
	cluster.restartAll()
	cluster.requireEqualLogs()

	// No local copy is left for a repair now.
	corruptFirstObject()
	cluster.restartAll()
	gateway := cluster.GetMember("gateway-1")
	requireStatusCode(t, postEvent(t, gateway, "first"), http.StatusTooManyRequests)
	requireStatusCode(t, sendHTTP(t, http.MethodGet, gateway.HTTPURL+"/v1/events?from=1", "", ""), http.StatusOK)
	if reply := sendHTTP(t, http.MethodGet, cluster.GetMember("voter-1").HTTPURL+"/v1/events", "", ""); !strings.Contains(reply.Detail, firstKey) {
		t.Errorf("reply = %+v, expected it to name the object", reply)
	}
	cluster.waitForStatus(hasWarning(firstKey), "voter-1")
	if _, err := store.OpenRange(t.Context(), "absent", 0, 1); !errors.Is(err, objectstore.ErrMissing) {
		t.Errorf("OpenRange of an absent key returned %v", err)
	}
	for _, member := range cluster.ListMembers() {
		log, err := os.ReadFile(member.LogFile)
		if err != nil || strings.Contains(fmt.Sprint(string(log), member.Command, refused), secret) {
			t.Errorf("the log, command or status of %s has the secret (%v)", member.Name, err)
		}
	}
}

func TestS3DeletesTrimmedObjects(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, startS3Proxy(t).Config)
	cluster := startPlannedCluster(t, config)
	cluster.appendFiller(windowEventCount)
	startOffset := cluster.appendKeyedEvent("kept")
	cluster.waitForStatus(hasArchived(startOffset + 1))
	cluster.runCommand("config", "set", "trim-grace-period", "1s")
	cluster.runTrim("--before", fmt.Sprint(startOffset))
	status := cluster.waitForStatus(func(s service.Status) bool { return s.Archive.TotalBytes < 8*fillerEventBytes })
	store, err := objectstore.Open(config.Archive.Config)
	requireNoError(t, err)
	requireNoError(t, store.ListKeys(t.Context(), status.ClusterID+"/objects", func(key string) {
		if strings.Contains(key, "/000000001-") {
			t.Errorf("the bucket still has %s", key)
		}
	}))
	verify := []string{"quorlog", "archive", "verify", "--archive", config.Archive.Location, "--archive-credentials", config.Archive.CredentialsFile}
	startProcess(t, verify).waitForExit(0, "The archive is complete")
}
