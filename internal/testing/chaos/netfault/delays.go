package netfault

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// Latency is Minimum plus a uniform random time of up to Jitter. It never reorders a flow.
type Latency struct {
	Minimum, Jitter time.Duration
}

// Delay holds each packet from any of Sources to any of Destinations. Only the first Delay that
// matches a packet applies.
type Delay struct {
	Sources, Destinations []netip.Addr
	Latency
}

// formatDelayRules starts a line for each Latency that has none.
func (n *Network) formatDelayRules(delays []Delay) (string, error) {
	var rules strings.Builder
	for _, delay := range delays {
		if n.delayLines[delay.Latency] == nil {
			n.startedLineCount++
			line, err := startDelayLine(n.startedLineCount, delay.Latency)
			if err != nil {
				return "", err
			}
			if n.delayLines == nil {
				n.delayLines = map[Latency]*delayLine{}
			}
			n.delayLines[delay.Latency] = line
		}
		if match := formatMatch(delay.Sources, delay.Destinations); match != "" {
			fmt.Fprintf(&rules, "%sfwd to %q\n", match, n.delayLines[delay.Latency].getInterfaceName())
		}
	}
	return rules.String(), nil
}

func (n *Network) closeUnusedLines(delays []Delay) (err error) {
	for latency, line := range n.delayLines {
		if !slices.ContainsFunc(delays, func(delay Delay) bool { return delay.Latency == latency }) {
			delete(n.delayLines, latency)
			err = errors.Join(err, line.close())
			n.lostPacketCount += line.lostPacketCount
		}
	}
	return err
}

// CountLostPackets returns how many packets the ended delays lost because their processes did not read them in time.
func (n *Network) CountLostPackets() int { return n.lostPacketCount }
