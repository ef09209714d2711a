// Package netfault drops, delays and throttles loopback traffic by IP address, with nft, ip and tc.
// It changes the whole network namespace, so it must only be used after sandbox.Initialize.
package netfault

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
	"time"
)

const deleteTablesScript = "add table ip chaos\ndelete table ip chaos\nadd table netdev chaos\ndelete table netdev chaos\n"

// Drop discards Percent of the packets from any of Sources to any of Destinations.
type Drop struct {
	Sources, Destinations []netip.Addr
	Percent               int
	// Duration, unless 0, makes the kernel end the drops after that time. It restarts with each change of the conditions.
	// Ending them by SetConditions would add the run time of nft, which can exceed 100 ms.
	Duration time.Duration
}

// Conditions is a set of faults. The zero value is a healthy network.
type Conditions struct {
	Drops  []Drop
	Caps   []Cap
	Delays []Delay
}

// Network holds the conditions in effect. The zero value matches a healthy network.
type Network struct {
	tables                            string
	caps                              []Cap
	delayLines                        map[Latency]*delayLine
	startedLineCount, lostPacketCount int
}

// SetConditions replaces all earlier conditions. Without drops, delays or caps, the respective
// kernel hook is removed and costs nothing.
func (n *Network) SetConditions(conditions Conditions) error {
	delayRules, err := n.formatDelayRules(conditions.Delays)
	if err != nil {
		return err
	}
	// A drop on output would fail the sender's system call with EPERM.
	tables := formatDropTable(conditions.Drops) + formatTable("netdev", "ingress device lo", "", delayRules)
	if tables != n.tables {
		if err := runScript(deleteTablesScript+tables, "nft", "-f", "-"); err != nil {
			return err
		}
		n.tables = tables
	}
	return errors.Join(n.closeUnusedLines(conditions.Delays), n.setCaps(conditions.Caps))
}

func formatTable(family, hook, sets, rules string) string {
	if rules == "" {
		return ""
	}
	return fmt.Sprintf("table %s chaos {\n%schain faults {\ntype filter hook %s priority 0\n%s}\n}\n", family, sets, hook, rules)
}

func runScript(script, program string, arguments ...string) error {
	command := exec.Command(program, arguments...)
	command.Stdin = strings.NewReader(script)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("network faults need nft (nftables) and ip and tc (iproute2); %s failed: %w: %s", program, err, bytes.TrimSpace(output))
	}
	return nil
}

func formatDropTable(drops []Drop) string {
	var sets, rules strings.Builder
	for index, drop := range drops {
		match := formatMatch(drop.Sources, drop.Destinations)
		if match == "" {
			continue
		}
		rules.WriteString(match)
		if drop.Duration > 0 {
			fmt.Fprintf(&sets, "set timer%d { type iface_index; flags timeout; elements = { lo timeout %dms }; }\n", index, drop.Duration.Milliseconds())
			fmt.Fprintf(&rules, "iif @timer%d ", index)
		}
		if drop.Percent < 100 {
			fmt.Fprintf(&rules, "numgen random mod 100 < %d ", drop.Percent)
		}
		rules.WriteString("drop\n")
	}
	return formatTable("ip", "input", sets.String(), rules.String())
}

// formatMatch returns "" if no packet can match.
func formatMatch(sources, destinations []netip.Addr) string {
	if len(sources) == 0 || len(destinations) == 0 {
		return ""
	}
	return fmt.Sprintf("ip saddr { %s } ip daddr { %s } ", joinAddresses(sources), joinAddresses(destinations))
}

func joinAddresses(addresses []netip.Addr) string {
	texts := make([]string, len(addresses))
	for i, address := range addresses {
		texts[i] = address.String()
	}
	return strings.Join(texts, ", ")
}
