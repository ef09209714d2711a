package kafkaapi

import (
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// sendMetadataInBacklog sends a batch with acks=0, a Metadata request, and a second batch without its last byte, which it returns.
func (c *testConn) sendMetadataInBacklog(timeout time.Duration, topics ...kmsg.MetadataRequestTopic) (remainder []byte) {
	body := buildPlainRequest(0, strings.Repeat("x", 8<<10))
	body.TimeoutMillis = int32(timeout.Milliseconds())
	batch := c.encodeRequest(body)
	_, err := c.Write(append(append(batch[:len(batch):len(batch)], c.encodeRequest(&kmsg.MetadataRequest{Topics: topics})...), batch[:len(batch)-1]...))
	requireNoError(c.t, err)
	return batch[len(batch)-1:]
}

func TestMetadataResponseWaitsForTheBacklogOfBatchesWithoutAcks(t *testing.T) {
	log := servicetest.NewLog()
	conn := dialNewServer(t, newConfig(log))
	remainder := conn.sendMetadataInBacklog(time.Minute)
	requireNoError(t, conn.SetReadDeadline(time.Now().Add(300*time.Millisecond)))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read during the backlog returned the error %v, expected a timeout", err)
	}
	requireNoError(t, conn.SetReadDeadline(time.Now().Add(maxMetadataDelay*2/3)))
	_, err := conn.Write(remainder)
	requireNoError(t, err)
	conn.readResponse(kmsg.Metadata)
	conn.finishUpload()
	page, err := log.Read(t.Context(), service.ReadRequest{Limit: 1})
	if requireNoError(t, err); page.EndOffset != 2 {
		t.Errorf("the log has %d events, expected 2", page.EndOffset)
	}
}

func TestDelayedMetadataResponseIsSentWithinTheProducersTimeout(t *testing.T) {
	conn := dialNewServer(t, newConfig(servicetest.NewLog()))
	conn.sendMetadataInBacklog(100 * time.Millisecond)
	requireNoError(t, conn.SetReadDeadline(time.Now().Add(maxMetadataDelay*2/3)))
	conn.readResponse(kmsg.Metadata)
}

func TestDelayedMetadataResponsePrecedesALaterResponse(t *testing.T) {
	conn := dialNewServer(t, newConfig(servicetest.NewLog()))
	// The end of the connection cancels a call to the leader, which a list of all topics would need.
	_, err := conn.Write(append(conn.sendMetadataInBacklog(time.Minute, kmsg.MetadataRequestTopic{Topic: new("scans")}), conn.encodeRequest(buildPlainRequest(-1, "a"))...))
	requireNoError(t, err)
	requireNoError(t, conn.Conn.(*net.TCPConn).CloseWrite())
	conn.readResponse(kmsg.Metadata)
	conn.expectOffset(2)
}

// The backlog outlasts the later request, so only that request's response can release the delayed one.
func TestLaterResponseInABacklogReleasesTheDelayedMetadataResponse(t *testing.T) {
	conn := dialNewServer(t, newConfig(servicetest.NewLog()))
	remainder := conn.sendMetadataInBacklog(time.Minute)
	batch := conn.encodeRequest(buildPlainRequest(0, "a"))
	_, err := conn.Write(slices.Concat(remainder, conn.encodeRequest(&kmsg.ApiVersionsRequest{}), batch[:len(batch)-1]))
	requireNoError(t, err)
	conn.readResponse(kmsg.Metadata)
	conn.readResponse(kmsg.ApiVersions)
}

func TestMetadataResponseInABacklogWaitsOnlyForKnownTopics(t *testing.T) {
	for _, test := range []struct {
		askedTopic, requestedTopic string
		isDelayed                  bool
	}{{"", "scans", true}, {"payments", "payments", true}, {"", "payments", false}, {"", "absent", false}, {"absent", "absent", true}} {
		conn := dialNewServer(t, newConfig(servicetest.NewLog()))
		if test.askedTopic != "" {
			conn.roundTrip(&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &test.askedTopic}}})
		}
		conn.sendMetadataInBacklog(time.Minute, kmsg.MetadataRequestTopic{Topic: &test.requestedTopic})
		timeout := maxMetadataDelay * 2 / 3
		if test.isDelayed {
			timeout = 200 * time.Millisecond
		}
		requireNoError(t, conn.SetReadDeadline(time.Now().Add(timeout)))
		if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) != test.isDelayed {
			t.Errorf("%+v: the read returned the error %v", test, err)
		}
	}
}
