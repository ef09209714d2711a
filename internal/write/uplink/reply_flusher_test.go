package uplink

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/net/transport"
)

func TestHeldFlushIsReleasedByFirstGroupThatEnds(t *testing.T) {
	var flusher replyFlusher
	first, second := new(transport.Conn), new(transport.Conn)
	flusher.beginGroup()
	flusher.beginGroup()
	for _, conns := range [][]*transport.Conn{{first, first, second}, {second}} {
		for _, conn := range conns {
			if !flusher.holdFlush(conn) {
				t.Fatal("holdFlush returned false during a group")
			}
		}
		if held, expected := flusher.endGroup(), slices.Compact(conns); !slices.Equal(held, expected) {
			t.Fatalf("endGroup returned %v, expected %v", held, expected)
		}
	}
	if flusher.holdFlush(first) {
		t.Error("holdFlush returned true after the last group")
	}
}
