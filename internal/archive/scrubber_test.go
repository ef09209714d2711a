package archive

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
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
			segmenttest.RequireNoError(t, archiver.verifyObject(t.Context(), objects[4], 0))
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

func TestScrubberReadsOnlyObjectsUpToItsAge(t *testing.T) {
	const objectCount, day = 300, 24 * time.Hour
	for text, expectedCount := range map[string]int{"all": objectCount, "off": 0, "1h": 0, "972h": 40, "2000000h": objectCount} {
		synctest.Test(t, func(t *testing.T) {
			var log []event.Batch
			for age := objectCount * day; age > 0; age -= day {
				log = append(log, event.BuildControlBatch(segmenttest.GetLogPosition(log), 1, 0, event.Timestamp(time.Now().Add(-age).UnixNano()), nil))
			}
			store, catalog, objects := buildArchive(t, log, 1)
			isRead := map[string]bool{}
			store.beforeRead = func(key string) error {
				isRead[key] = true
				return nil
			}
			config := Config{Store: store, Voter: &memoryVoter{log: log, record: Record{Catalog: catalog}}, Name: "a", Logger: slog.New(slog.DiscardHandler)}
			segmenttest.RequireNoError(t, config.ScrubAge.Set(text))
			ctx, cancel := context.WithTimeout(t.Context(), 2*minScrubPassDuration)
			defer cancel()
			newScrubber(NewArchiver(config)).run(ctx)
			for index, object := range objects {
				if isExpected := index >= objectCount-expectedCount; isRead[object.GetKey()] != isExpected {
					t.Errorf("with %s, the read of the object of %d days is %t, expected %t", text, objectCount-index, !isExpected, isExpected)
				}
			}
		})
	}
}

func TestScrubRateSetsTheDelayAfterAVerification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archiver, _, voter, objects := buildRecordedArchive(t, 1)
		archiver.config.ScrubBytesPerSecond = int64(len(voter.log[0]))
		var nextTime time.Time
		segmenttest.RequireNoError(t, newScrubber(archiver).newVerifier(&nextTime)(t.Context(), objects[0]))
		if delay := time.Until(nextTime); delay != time.Second {
			t.Errorf("the delay is %s, expected 1s", delay)
		}
	})
}
