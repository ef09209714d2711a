package swim

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// Each exchange costs a TLS handshake, and each packet wakes a process that also serves appends.
func TestRollingRestartOfAQuarterIsCheap(t *testing.T) {
	const memberCount, stageDuration, spreadDuration = 200, 4 * time.Second, 2 * time.Second
	w := newCluster(t, memberCount)
	group := slices.Clone(w.processes[seedCount:][:memberCount/4])
	runStage := func(name string, maxPacketRate float64, maxExchangeCount int, apply func(*process), isDone func() bool) {
		w.packetCount, w.exchangeCount = 0, 0
		start := w.now
		for i, p := range group {
			w.scheduleEvent(spreadDuration*time.Duration(i)/time.Duration(len(group)), func() { apply(p) })
		}
		w.runFor(spreadDuration)
		w.runUntil(name, stageDuration-spreadDuration, isDone)
		w.runFor(stageDuration - w.now.Sub(start))
		packetRate := float64(w.packetCount) / memberCount / stageDuration.Seconds()
		t.Logf("%s: %.1f packets per member and second, %d exchanges", name, packetRate, w.exchangeCount)
		if packetRate > maxPacketRate || w.exchangeCount > maxExchangeCount {
			t.Errorf("%s: expected at most %.1f packets and %d exchanges", name, maxPacketRate, maxExchangeCount)
		}
	}
	runStage("drain", 25, 0, func(p *process) {
		w.deliverInput(p, func() { p.ReportImpairment(w.now, p.self.Name, service.ImpairmentDraining, "it is about to stop") })
	}, func() bool {
		return !slices.ContainsFunc(w.processes, func(p *process) bool { return len(p.ListImpairedNames(service.ImpairmentDraining)) < len(group) })
	})
	runStage("leave", 21, len(group), func(p *process) {
		w.sendPackets(p, p.Leave())
		w.killProcess(p)
	}, w.isConverged)
	runStage("start", 22, 12*len(group), func(p *process) {
		started := w.startProcess(p.self.Profile)
		w.scheduleInput(started, 100*time.Millisecond, func() { started.AnnounceZone("west") })
	}, w.isConverged)
}
