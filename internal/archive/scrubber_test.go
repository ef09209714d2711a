package archive

import (
	"bytes"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/segment/segmenttest"
)

func TestScrubberFindsObjectsThatNobodyReads(t *testing.T) {
	for _, test := range []struct{ isDeleted, hasEvents bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		synctest.Test(t, func(t *testing.T) {
			archiver, store, voter, objects := buildRecordedArchive(t, 60)
			if !test.hasEvents {
				voter.base = objects[50].End
			}
			key := objects[4].GetKey()
			original, _ := store.objects.LoadAndDelete(key)
			if damaged := bytes.Clone(original.([]byte)); !test.isDeleted {
				damaged[len(damaged)-2]++
				store.objects.Store(key, damaged)
			}
			go newScrubber(archiver).run(t.Context())
			time.Sleep(minScrubPassDuration + time.Minute)
			if status, warnings := archiver.GetStatus(); !test.hasEvents {
				if !status.IsFailing || !strings.Contains(warnings[0], key) {
					t.Errorf("%+v: the warnings are %q, expected one with %s", test, warnings, key)
				}
				store.objects.Store(key, original)
				time.Sleep(3 * scrubInterval)
			}
			if _, warnings := archiver.GetStatus(); len(warnings) > 0 {
				t.Errorf("%+v: the warnings are %q after the repair", test, warnings)
			}
			segmenttest.RequireNoError(t, archiver.verifyObject(t.Context(), objects[4]))
		})
	}
}

func TestScrubberLimitsItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archiver, store, _, objects := buildRecordedArchive(t, 60)
		store.readCount.Store(0)
		go newScrubber(archiver).run(t.Context())
		time.Sleep(minScrubPassDuration)
		if readCount := int(store.readCount.Load()); readCount > 3*len(objects) {
			t.Errorf("a pass over %d objects took %d reads", len(objects), readCount)
		}
	})
}
