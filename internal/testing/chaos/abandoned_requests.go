package chaos

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/testing/chaos/kafkaload"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const (
	shortSessionCount    = 8
	shortSessionInterval = 50 * time.Millisecond
	// unreachedOffset is beyond the end of every log, so a read of it waits.
	unreachedOffset = 1 << 50
	cursorNameCount = 100
)

// sessionDurations end a session during its handshake, during its request, or while it waits or streams.
var sessionDurations = []time.Duration{time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond, 50 * time.Millisecond, 250 * time.Millisecond}

// shortSession is a client that disconnects when ctx ends, whatever it has in flight. Its errors
// are expected, and its answers are not checked.
type shortSession struct {
	ctx    context.Context
	random *rand.Rand
	member localcluster.Member
	// from is an offset within the log.
	from client.Offset
}

// runUnderAbandonedRequests runs inner beside short sessions with random members. They read
// from offsets up to endOffset.
func runUnderAbandonedRequests(endOffset client.Offset, inner step) step {
	return func(r *run) error {
		var sessions sync.WaitGroup
		defer sessions.Wait()
		ctx, cancel := context.WithCancel(r.ctx)
		defer cancel()
		members := r.cluster.ListMembers()
		for index := range uint64(shortSessionCount) {
			random := rand.New(rand.NewPCG(r.config.Seed, uint64(endOffset)+index))
			sessions.Go(func() {
				for notify.Sleep(ctx, shortSessionInterval) {
					sessionCtx, endSession := context.WithTimeout(ctx, drawElement(random, sessionDurations...))
					session := shortSession{sessionCtx, random, drawElement(random, members...), client.Offset(random.Uint64N(uint64(endOffset) + 1))}
					_ = drawElement(random, session.sendNativeRequest, session.sendHTTPRequest, session.sendKafkaRequests)()
					endSession()
				}
			})
		}
		return inner(r)
	}
}

func (s shortSession) drawCursorName() string {
	return fmt.Sprint("cursor-", s.random.IntN(cursorNameCount))
}

func (s shortSession) sendNativeRequest() error {
	connection, err := client.New(client.Config{Servers: []string{s.member.Address}, DisableDiscovery: true, Credentials: s.member.GetClientSource()})
	if err != nil {
		return err
	}
	defer connection.Close()
	switch s.random.IntN(7) {
	case 0:
		for _, pageErr := range connection.TailFiltered(s.ctx, s.from, client.Filter{KeyPrefix: drawElement(s.random, nil, []byte("absent"))}) {
			err = pageErr
		}
	case 1:
		_, err = connection.Read(s.ctx, client.ReadRequest{From: unreachedOffset, Limit: 1, Wait: time.Minute})
	case 2:
		_, err = connection.AppendAfterAny(s.ctx, uuid.NewString(), uuid.NewString(), client.Event{})
	case 3:
		for producer := connection.NewProducer(client.ProducerConfig{}); err == nil && notify.Sleep(s.ctx, time.Millisecond); {
			err = producer.Append(s.ctx, uuid.NewString(), func(client.Receipt, error) {}, client.Event{})
		}
	case 4:
		_, err = connection.SaveCursor(s.ctx, s.drawCursorName(), s.from)
	case 5:
		err = connection.DeleteCursor(s.ctx, s.drawCursorName())
	default:
		_, err = connection.FindRequest(s.ctx, uuid.NewString())
	}
	return err
}

func (s shortSession) sendHTTPRequest() error {
	if s.random.IntN(4) == 0 {
		return s.sendIncompleteUpload()
	}
	_, err := s.member.SendRequest(s.ctx, http.MethodGet, drawElement(s.random,
		fmt.Sprint("/v1/tail?from=", s.from),
		fmt.Sprint("/v1/events?from=", s.from),
		fmt.Sprint("/v1/events?wait=5m&from=", unreachedOffset),
		"/v1/cursors/"+s.drawCursorName(), "/v1/replicas", "/v1/elections", "/metrics",
	), nil)
	return err
}

func (s shortSession) sendIncompleteUpload() error {
	remainder, writer := io.Pipe()
	context.AfterFunc(s.ctx, func() { writer.CloseWithError(s.ctx.Err()) })
	lines := fmt.Sprintf(`{"request_id": %q, "events": [{"data": ""}]}`+"\n"+`{"request_id":`, uuid.NewString())
	_, err := s.member.SendRequest(s.ctx, http.MethodPost, "/v1/appends", io.MultiReader(strings.NewReader(lines), remainder))
	return err
}

func (s shortSession) sendKafkaRequests() error {
	if s.member.KafkaAddress == "" {
		return nil
	}
	return kafkaload.RunAbandonedSession(s.ctx, kafkaload.Config{Seeds: []string{s.member.KafkaAddress}, Credentials: s.member.GetClientSource()})
}
