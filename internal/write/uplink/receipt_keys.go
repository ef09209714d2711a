package uplink

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/write/forward"
)

func generateReceiptKey() (key forward.ReceiptKey) {
	_, _ = rand.Read(key[:]) // It never fails.
	return key
}

// receiptKeyTable holds a voter's latest forward.ReceiptKey of each member. A key outlasts its
// connection, so that a gateway that is partitioned from the leader can keep its relay.
type receiptKeyTable struct {
	// byMember maps a name to a *sharedAuthenticator.
	byMember sync.Map
}

type sharedAuthenticator struct {
	// expiryTime is nil while the connection that sent the key is open.
	expiryTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	*forward.Authenticator
}

// storeKey takes the payload of a kindReceiptKey frame from member, whose connection ends with ctx.
func (t *receiptKeyTable) storeKey(ctx context.Context, member string, payload []byte) error {
	if expected := len(forward.ReceiptKey{}); len(payload) != expected {
		return fmt.Errorf("the receipt key has %d bytes, expected %d", len(payload), expected)
	}
	stored := &sharedAuthenticator{Authenticator: forward.NewAuthenticator(forward.ReceiptKey(payload))}
	context.AfterFunc(ctx, func() { stored.expiryTime.Store(new(time.Now().Add(receiptKeyRetention))) })
	if _, isKnown := t.byMember.Swap(member, stored); !isKnown {
		t.removeExpiredKeys()
	}
	return nil
}

func (t *receiptKeyTable) removeExpiredKeys() {
	for member, stored := range t.byMember.Range {
		if expiryTime := stored.(*sharedAuthenticator).expiryTime.Load(); expiryTime != nil && time.Now().After(*expiryTime) {
			t.byMember.CompareAndDelete(member, stored)
		}
	}
}

// prepareTagger returns nil if operation took no relay, or its origin has sent no key. In the
// second case the origin rejects the reply, and resends without the relay.
func (t *receiptKeyTable) prepareTagger(operation *forward.Operation) *outcomeTagger {
	if operation.Origin.Gateway == "" {
		return nil
	}
	authenticator, exists := t.byMember.Load(operation.Origin.Gateway)
	if !exists {
		return nil
	}
	chain.DetachIfDependent(&operation.Append, operation.ChainPosition)
	return &outcomeTagger{authenticator.(*sharedAuthenticator), operation.Origin.Attempt, operation.Append}
}

// outcomeTagger authenticates the outcome of one relayed append.
type outcomeTagger struct {
	authenticator *sharedAuthenticator
	attempt       uint64
	request       event.Append
}

// addTag returns outcome unchanged if t is nil.
func (t *outcomeTagger) addTag(outcome forward.Outcome) forward.Outcome {
	if t != nil {
		t.authenticator.mutex.Lock()
		defer t.authenticator.mutex.Unlock()
		outcome.Tag = t.authenticator.ComputeTag(t.attempt, t.request, outcome)
	}
	return outcome
}
