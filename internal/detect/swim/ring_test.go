package swim

import (
	"fmt"
	"slices"
	"testing"
)

func TestObserverRelationIsConsistentAndBounded(t *testing.T) {
	t.Parallel()
	layouts := map[string]func(index int) int{
		"one host":                func(int) int { return 0 },
		"one member on own host":  func(index int) int { return min(index, 1) },
		"members spread on hosts": func(index int) int { return index % hostCount },
	}
	for layout, getHost := range layouts {
		for _, size := range []int{2, 6, 7, 9, 200} {
			getRecord := func(index int) record {
				return record{Profile: Profile{Name: fmt.Sprint("member-", index), Address: fmt.Sprintf("host-%d:%d", getHost(index), index)}}
			}
			v := newView(getRecord(0))
			for index := 1; index < size; index++ {
				v.addPeer(getRecord(index))
			}
			observerCount, subjectCount, sameHostCount := 0, 0, 0
			for _, m := range v.listAll() {
				observers, subjects := v.findRingNeighbors(m)
				if len(observers) < min(2, size-1) || len(observers) > ringCount || len(subjects) > ringCount*ringWindow {
					t.Fatalf("%s, size %d: %s has %d observers and %d subjects", layout, size, m.Name, len(observers), len(subjects))
				}
				observerCount, subjectCount = observerCount+len(observers), subjectCount+len(subjects)
				for _, observer := range observers {
					if _, observed := v.findRingNeighbors(observer); !slices.Contains(observed, m) {
						t.Fatalf("%s, size %d: %s sends heartbeats to %s, which does not observe it", layout, size, m.Name, observer.Name)
					}
					if observer.hostHash == m.hostHash {
						sameHostCount++
					}
				}
			}
			if observerCount != subjectCount {
				t.Errorf("%s, size %d: %d observers and %d subjects, expected equal counts", layout, size, observerCount, subjectCount)
			}
			if layout == "members spread on hosts" && sameHostCount > 0 {
				t.Errorf("size %d: %d observers share their subject's host, expected 0", size, sameHostCount)
			}
		}
	}
}
