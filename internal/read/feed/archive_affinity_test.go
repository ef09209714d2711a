package feed

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

func TestReplayFromTheArchiveStaysOnOneVoterUntilThatFails(t *testing.T) {
	affinity, failedName := newArchiveAffinity(), ""
	fetch := func(offset event.Offset, isFromArchive bool, names ...string) string {
		var sources []feedplan.Source
		for _, name := range names {
			sources = append(sources, feedplan.Source{Endpoint: service.Endpoint{Name: name}})
		}
		request := fetchRequest{priority: feedplan.PriorityReplay, readerOffset: offset}
		affinity.preferSource(request, sources, func(name string) bool { return name == failedName })
		affinity.observeReply(request, exchange{source: sources[0], isFromArchive: isFromArchive})
		return sources[0].Name
	}
	actual := fetch(0, true, "a", "b") + fetch(1<<affinityBits, true, "b", "a") + fetch(2<<affinityBits, true, "b", "a")
	failedName = "a"
	actual += fetch(2<<affinityBits, true, "b", "a") + fetch(2<<affinityBits, false, "c", "b") + fetch(2<<affinityBits, false, "c", "b")
	if actual != "aaabbc" {
		t.Errorf("the sources were %s, expected aaabbc", actual)
	}
}
