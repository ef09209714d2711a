package loadgen

import "time"

// MeasureDisplacedPercent returns the share of the public clients whose appends use another server than their first configured one.
func (g *Generator) MeasureDisplacedPercent() float64 {
	clientCount, displacedCount := 0, 0
	for _, current := range g.producers {
		if current.client == nil {
			continue
		}
		if clientCount++; current.client.GetStatistics().AppendServer != g.servers[current.homeServerIndex].Address {
			displacedCount++
		}
	}
	return 100 * float64(displacedCount) / float64(max(1, clientCount))
}

// MeasureServerWaits is MeasureWaits for the public clients whose first server is in names.
func (t *Timeline) MeasureServerWaits(start, end time.Duration, names []string) (waits Waits) {
	isIncluded := t.matchServers(names)
	for _, current := range t.iterateClientSamples(start, end) {
		if isIncluded[current.serverIndex] {
			waits.addLatency(current.latency)
		}
	}
	return waits
}
