package voterstore

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/vfs"

	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func encodeReleasedMarker(fields ...uint64) []byte {
	encoder := wire.Encoder{}
	encoder.PutUint8(1)
	for _, field := range fields {
		encoder.PutUint64(field)
	}
	return vfs.EncodeChecksummed(encoder.Buffer)
}

func encodeSplitMarker() []byte {
	first, second := encodeReleasedMarker(1, 2, 3, 4, 5, 6, 7), wire.Encoder{}
	payload, _ := vfs.DecodeChecksummed(first)
	for _, field := range []uint64{xxh3.Hash(payload), 8, 9, 10, 11, 12} {
		second.PutUint64(field)
	}
	return append(first, vfs.EncodeChecksummed(second.Buffer)...)
}

func TestMarkerIsCompatibleWithEarlierReleases(t *testing.T) {
	current := marker{1, 8, 9, 10, 2, 3, 11, 12, 4, 5, 6, 7}
	if !bytes.Equal(current.encode(), encodeReleasedMarker(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)) {
		t.Fatal("the single frame is not a marker of v0.2.0")
	}
	for _, test := range []struct {
		release  string
		written  []byte
		expected marker
	}{
		{"none", nil, current},
		{"v0.1.0", encodeReleasedMarker(1, 2, 3, 40, 5, 6, 7), marker{bootHash: 1, identity: 2, nextIdentity: 3, stateCounter: 40, logCounter: 5, logPositionIndex: 6, logPositionChecksum: 7}},
		{"v0.2.0", encodeReleasedMarker(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 110, 120), marker{1, 8, 9, 10, 2, 3, 110, 120, 4, 5, 6, 7}},
	} {
		overwritten := slices.Concat(test.written, encodeSplitMarker()[len(test.written):])
		if decoded, err := decodeMarker(overwritten); err != nil || decoded != test.expected {
			t.Errorf("after a write by release %s the marker is %+v, %v, expected %+v", test.release, decoded, err, test.expected)
		}
	}
}

func TestDeletedMarkerIsRecreatedOnlyInAPreparedDirectory(t *testing.T) {
	config := newMachine().getConfig()
	config.RuntimeFS, config.RuntimeDirectory = vfs.OS, t.TempDir()
	var preparationError error
	config.PrepareRuntimeDirectory = func() error { return preparationError }
	store, _, err := Open(config)
	RequireNoError(t, err)
	applyVerified(t, store, newState(3), nil)
	// The second process has not changed its marker when the file is deleted.
	for range 2 {
		RequireNoError(t, os.RemoveAll(config.RuntimeDirectory))
		preparationError = errors.New("the directory belongs to another user")
		if err := store.RecreateMarker(); !errors.Is(err, preparationError) {
			t.Fatalf("RecreateMarker returned %v, expected %v", err, preparationError)
		}
		preparationError = nil
		RequireNoError(t, errors.Join(store.RecreateMarker(), store.Close()))
		var image raft.DiskImage
		if store, image, err = Open(config); err != nil || image.Freshness != raft.FreshnessProven {
			t.Fatalf("Open returned freshness %d and error %v, expected a proven disk", image.Freshness, err)
		}
	}
	RequireNoError(t, store.Close())
}
