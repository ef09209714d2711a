package uplink

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/write/block"
)

func TestReceiptKeyOfADepartedMemberIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := receiptKeyTable{byMember: map[string]*storedReceiptKey{}}
		connectMember := func(name string) (disconnect func()) {
			ctx, cancel := context.WithCancel(t.Context())
			if err := table.storeKey(ctx, name, new(block.ReceiptKey)[:]); err != nil {
				t.Fatal(err)
			}
			return cancel
		}
		connectMember("connected")
		connectMember("departed")()
		disconnect := connectMember("partitioned")
		time.Sleep(receiptKeyRetention)
		disconnect()
		time.Sleep(time.Minute)
		connectMember("new")
		for name, expected := range map[string]bool{"connected": true, "departed": false, "partitioned": true, "new": true} {
			if hasKey := table.findAuthenticator(name) != nil; hasKey != expected {
				t.Errorf("hasKey of %s is %t, expected %t", name, hasKey, expected)
			}
		}
	})
}
