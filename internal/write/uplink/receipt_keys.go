package uplink

import (
	"context"
	"crypto/rand"
	"fmt"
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
	// byMember maps a name to a *storedReceiptKey.
	byMember sync.Map
}

type storedReceiptKey struct {
	// expiryTime is nil while the connection that sent the key is open.
	expiryTime    atomic.Pointer[time.Time]
	key           block.ReceiptKey
	authenticator *block.Authenticator
}

// storeKey takes the payload of a kindReceiptKey frame from member, whose connection ends with ctx.
func (t *receiptKeyTable) storeKey(ctx context.Context, member string, payload []byte) error {
	if expected := len(block.ReceiptKey{}); len(payload) != expected {
		return fmt.Errorf("the receipt key has %d bytes, expected %d", len(payload), expected)
	}
	key := block.ReceiptKey(payload)
	stored := &storedReceiptKey{key: key, authenticator: block.NewAuthenticator(key)}
	context.AfterFunc(ctx, func() { stored.expiryTime.Store(new(time.Now().Add(receiptKeyRetention))) })
	if _, isKnown := t.byMember.Swap(member, stored); !isKnown {
		t.removeExpiredKeys()
	}
	return nil
}

func (t *receiptKeyTable) removeExpiredKeys() {
	for member, stored := range t.byMember.Range {
		if expiryTime := stored.(*storedReceiptKey).expiryTime.Load(); expiryTime != nil && time.Now().After(*expiryTime) {
			t.byMember.CompareAndDelete(member, stored)
		}
	}
}

// findKey returns nil if member has sent none.
func (t *receiptKeyTable) findKey(member string) *storedReceiptKey {
	stored, _ := t.byMember.Load(member)
	key, _ := stored.(*storedReceiptKey)
	return key
}

// findAuthenticator is sequencer.BlockReader.FindAuthenticator.
func (t *receiptKeyTable) findAuthenticator(member string) *block.Authenticator {
	if stored := t.findKey(member); stored != nil {
		return stored.authenticator
	}
	return nil
}
