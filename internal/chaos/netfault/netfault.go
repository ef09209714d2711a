// Package netfault drops and throttles loopback traffic by IP address, with nft, ip and tc.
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

// Conditions is a set of faults. The zero value is a healthy network.
type Conditions struct {
	Drops []Drop
	Caps  []Cap
}

// Network holds the conditions in effect. The zero value matches a healthy network.
type Network struct {
	dropRules string
	caps      []Cap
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
	return n.setCaps(conditions.Caps)
}

func runScript(script, program string, arguments ...string) error {
	command := exec.Command(program, arguments...)
	command.Stdin = strings.NewReader(script)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("network faults need nft (nftables) and ip and tc (iproute2); %s failed: %w: %s", program, err, bytes.TrimSpace(output))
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
