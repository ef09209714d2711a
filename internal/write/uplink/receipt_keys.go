package uplink

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/write/block"
)

func generateReceiptKey() (key block.ReceiptKey) {
	_, _ = rand.Read(key[:]) // It never fails.
	return key
}

// receiptKeyTable holds a voter's latest block.ReceiptKey of each member. A key outlasts its
// connection, so that a gateway that is partitioned from the leader can keep its relay.
type receiptKeyTable struct {
	// A sync.Map costs twice the cache misses, and the leader searches this one for every few relayed appends.
	mutex    sync.RWMutex
	byMember map[string]*storedReceiptKey
}

type storedReceiptKey struct {
	// expiryTime is nil while the connection that sent the key is open.
	expiryTime    atomic.Pointer[time.Time]
	key           block.ReceiptKey
	authenticator block.Authenticator
}

// storeKey takes the payload of a kindReceiptKey frame from member, whose connection ends with ctx.
func (t *receiptKeyTable) storeKey(ctx context.Context, member string, payload []byte) error {
	if expected := len(block.ReceiptKey{}); len(payload) != expected {
		return fmt.Errorf("the receipt key has %d bytes, expected %d", len(payload), expected)
	}
	key := block.ReceiptKey(payload)
	stored := &storedReceiptKey{key: key, authenticator: *block.NewAuthenticator(key)}
	context.AfterFunc(ctx, func() { stored.expiryTime.Store(new(time.Now().Add(receiptKeyRetention))) })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byMember[member] == nil {
		maps.DeleteFunc(t.byMember, isKeyExpired)
	}
	t.byMember[member] = stored
	return nil
}

func isKeyExpired(_ string, stored *storedReceiptKey) bool {
	expiryTime := stored.expiryTime.Load()
	return expiryTime != nil && time.Now().After(*expiryTime)
}

// findKey returns nil if member has sent none.
func (t *receiptKeyTable) findKey(member string) *storedReceiptKey {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byMember[member]
}

// findAuthenticator is sequencer.BlockReader.FindAuthenticator.
func (t *receiptKeyTable) findAuthenticator(member string) *block.Authenticator {
	if stored := t.findKey(member); stored != nil {
		return &stored.authenticator
	}
	return nil
}
