package archive

import (
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func TestVoterWritesNothingUntilItIsAccepted(t *testing.T) {
	original, store, voter, objects := buildRecordedArchive(t, 3)
	config, isAccepted := original.config, false
	config.IsAccepted = func() bool { return isAccepted }
	archiver := NewArchiver(config)
	voter.log = segmenttest.ExtendLog(voter.log, 1, 10, 0)
	writers := []func() error{
		func() error { return archiver.probeArchive(t.Context(), voter.record) },
		func() error { return archiver.UploadRemainder(t.Context(), segmenttest.GetLogPosition(voter.log)) },
		func() error { return archiver.WriteDerivedObject(t.Context(), "key-index/a/0", []byte("pages")) },
		func() error {
			store.objects.Delete(objects[2].GetKey())
			return archiver.repairer.repairNewestObjects(t.Context(), voter.record)
		},
	}
	store.afterPut = func(key string) { t.Errorf("%s was written", key) }
	for i, write := range writers {
		if err := write(); !errors.Is(err, errNotAccepted) {
			t.Errorf("writer %d returned %v", i, err)
		}
	}
	store.afterPut, isAccepted = nil, true
	for _, write := range writers {
		segmenttest.RequireNoError(t, write())
	}
}
