// Package netfault drops and throttles loopback traffic by IP address, with nft and tc.
// It changes the whole network namespace, so it must only be used after sandbox.Initialize.
package netfault

import (
	"bytes"
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
)

// Drop discards Percent of the packets from any of Sources to any of Destinations.
type Drop struct {
	Sources, Destinations []netip.Addr
	Percent               int
}

// Cap limits what Address sends and, separately, what it receives. A packet between two capped
// addresses counts only against its sender.
type Cap struct {
	Address        netip.Addr
	BytesPerSecond int
	// CountsAllReceived makes packets to Address count against it, and not against their sender.
	CountsAllReceived bool
}

// Conditions is a set of faults. The zero value is a healthy network.
type Conditions struct {
	Drops []Drop
	Caps  []Cap
}

// Network holds the scripts in effect. The zero value matches a healthy network.
type Network struct {
	dropRules, capCommands string
}

// SetConditions replaces all earlier conditions. Without drops or caps, the respective kernel
// hook is removed and costs nothing.
func (n *Network) SetConditions(conditions Conditions) error {
	if rules := formatDropRules(conditions.Drops); rules != n.dropRules {
		script := "add table ip chaos\ndelete table ip chaos\n"
		if rules != "" {
			// A drop on output would fail the sender's system call with EPERM.
			script += "table ip chaos {\nchain input {\ntype filter hook input priority 0\n" + rules + "}\n}\n"
		}
		if err := runScript(script, "nft", "-f", "-"); err != nil {
			return err
		}
		n.dropRules = rules
	}
	if commands := formatCapCommands(conditions.Caps); commands != n.capCommands {
		script := commands
		if n.capCommands != "" {
			script = "qdisc delete dev lo root\n" + script
		}
		if err := runScript(script, "tc", "-batch", "-"); err != nil {
			return err
		}
		n.capCommands = commands
	}
	return nil
}

// CountSentBytes returns what the address of Caps[capIndex] has sent since the caps last changed.
func (n *Network) CountSentBytes(capIndex int) (byteCount int64, err error) {
	output, err := exec.Command("tc", "-s", "class", "show", "dev", "lo", "classid", formatClassID(capIndex, 0)).CombinedOutput()
	if err == nil {
		_, statistics, _ := strings.Cut(string(output), "Sent ")
		_, err = fmt.Sscan(statistics, &byteCount)
	}
	if err != nil {
		return 0, fmt.Errorf("read the statistics of tc: %w: %s", err, output)
	}
	return byteCount, nil
}

func formatClassID(capIndex, directionIndex int) string {
	return fmt.Sprintf("1:%x", 1+2*capIndex+directionIndex)
}

func runScript(script, program string, arguments ...string) error {
	command := exec.Command(program, arguments...)
	command.Stdin = strings.NewReader(script)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("network faults need nft (nftables) and tc (iproute2); %s failed: %w: %s", program, err, bytes.TrimSpace(output))
	}
	return nil
}

func formatDropRules(drops []Drop) string {
	var rules strings.Builder
	for _, drop := range drops {
		if len(drop.Sources) == 0 || len(drop.Destinations) == 0 {
			continue
		}
		fmt.Fprintf(&rules, "ip saddr { %s } ip daddr { %s } ", joinAddresses(drop.Sources), joinAddresses(drop.Destinations))
		if drop.Percent < 100 {
			fmt.Fprintf(&rules, "numgen random mod 100 < %d ", drop.Percent)
		}
		rules.WriteString("drop\n")
	}
	return rules.String()
}

func joinAddresses(addresses []netip.Addr) string {
	texts := make([]string, len(addresses))
	for i, address := range addresses {
		texts[i] = address.String()
	}
	return strings.Join(texts, ", ")
}

func formatCapCommands(caps []Cap) string {
	// A queue holds 50 ms of traffic, and at least four of the loopback interface's packets.
	const queuesPerSecond, packetBytes = 20, 66_000
	if len(caps) == 0 {
		return ""
	}
	var commands strings.Builder
	commands.WriteString("qdisc add dev lo root handle 1: htb direct_qlen 100000\n")
	for capIndex, limit := range caps {
		for directionIndex, direction := range []string{"src", "dst"} {
			class, priority := formatClassID(capIndex, directionIndex), 2+directionIndex
			if direction == "dst" && limit.CountsAllReceived {
				priority = 1
			}
			fmt.Fprintf(&commands, "class add dev lo parent 1: classid %s htb rate %dbps burst %[3]d cburst %[3]d quantum %[3]d\n", class, limit.BytesPerSecond, packetBytes)
			fmt.Fprintf(&commands, "qdisc add dev lo parent %s bfifo limit %d\n", class, max(limit.BytesPerSecond/queuesPerSecond, 4*packetBytes))
			fmt.Fprintf(&commands, "filter add dev lo parent 1: protocol ip prio %d u32 match ip %s %s/32 flowid %s\n", priority, direction, limit.Address, class)
		}
	}
	return commands.String()
}
