package kafkaapi

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

type quotaCall struct {
	service.QuotaUse
	finish func(error)
}

// manualQuota leaves each decision to the test.
type manualQuota chan quotaCall

func (m manualQuota) AcquireQuota(use service.QuotaUse, _ time.Time, callback func(error)) {
	m <- quotaCall{use, callback}
}

// RefundQuota shows as a call without finish.
func (m manualQuota) RefundQuota(use service.QuotaUse) { m <- quotaCall{QuotaUse: use} }

// startQuotaServer returns a function that logs in with a token that has the given quota.
func startQuotaServer(t *testing.T, log *servicetest.Log) (calls manualQuota, dial func(event.Quota) *testConn) {
	key, config, listener, calls := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), newConfig(log), openListener(t), make(manualQuota, 10)
	config.Backend.Authenticator, config.Backend.QuotaAcquirer = auth.NewAuthenticator([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)}), calls
	config.Backend.Authenticator.RenewLease(auth.Lease{StartTime: time.Now(), Duration: time.Hour})
	startServer(t, listener, config)
	return calls, func(quota event.Quota) *testConn {
		conn := dialServer(t, listener.Addr().String())
		token := auth.SignToken(auth.Claims{Name: "depot", Scopes: []auth.Scope{auth.ScopeAppend}, Quota: quota}, key)
		conn.roundTrip(&kmsg.SASLHandshakeRequest{Mechanism: plainMechanism})
		conn.roundTrip(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00\x00" + token)})
		return conn
	}
}

func TestEpochIsCheckedAfterTheWaitForTheQuota(t *testing.T) {
	log := servicetest.NewLog()
	calls, dial := startQuotaServer(t, log)
	throttled := dial(event.Quota{MaxRate: 1}).sendBatch(testBatch{}, "a=old", "b=old")
	call := <-calls
	dial(event.Quota{}).sendBatch(testBatch{epoch: 1}, "c=new").expectOffset(0)
	call.finish(nil)
	throttled.expectProduceError(kerr.InvalidProducerEpoch)
	if refund := <-calls; refund.finish != nil || refund.QuotaUse != call.QuotaUse {
		t.Errorf("the refused batch was followed by %+v, expected a refund of %+v", refund, call.QuotaUse)
	}
	requireValues(t, log, "new")
}

func TestWaitForTheQuotaBecomesAThrottleTime(t *testing.T) {
	calls, dial := startQuotaServer(t, servicetest.NewLog())
	conn := dial(event.Quota{MaxRate: 1}).sendBatch(testBatch{}, "a", "b", "c")
	call := <-calls
	time.Sleep(minThrottleTime)
	call.finish(nil)
	response := conn.readResponse(kmsg.Produce).(*kmsg.ProduceResponse)
	requireCode(t, response.Topics[0].Partitions[0].ErrorCode, nil)
	if call.TokenName != "depot" || call.EventCount != 3 || int64(response.ThrottleMillis) < minThrottleTime.Milliseconds() {
		t.Errorf("the batch acquired %+v and has a throttle time of %d ms, expected 3 events of depot and at least %s", call.QuotaUse, response.ThrottleMillis, minThrottleTime)
	}
}

func TestBatchThatOutwaitsItsTimeoutIsResentUnlessItHasNoAcks(t *testing.T) {
	log := servicetest.NewLog()
	calls, dial := startQuotaServer(t, log)
	conn := dial(event.Quota{MaxRate: 1}).sendBatch(testBatch{}, "refused")
	(<-calls).finish(problem.QuotaExceeded)
	conn.expectProduceError(kerr.NotEnoughReplicas)

	conn = dial(event.Quota{MaxRate: 1})
	conn.sendRequest(buildPlainRequest(0, "only copy"))
	(<-calls).finish(problem.QuotaExceeded)
	if debt := <-calls; debt.EventCount != 1 {
		t.Errorf("the stored batch was charged as %+v, expected 1 event", debt.QuotaUse)
	}
	conn.finishUpload()
	requireValues(t, log, "only copy")
}
