package netfault

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// Cap limits what Address sends and, separately, what it receives.
//
// Each cap has a veth pair with a token bucket on both ends. Filters on the loopback interface
// redirect only that address's packets, so other traffic takes no queue's lock:
//
//	lo egress,  source matches       -> sendN    -> lo ingress
//	lo ingress, destination matches  -> receiveN -> local delivery
type Cap struct {
	Address        netip.Addr
	BytesPerSecond int
}

// hardwareAddress is that of every interface. The kernel discards a frame that names another.
const hardwareAddress = "02:00:00:00:00:01"

// The arguments of these scripts are the cap's index, address, bytes a second and queue bytes.
const (
	addLinksScript = "link add send%[1]d address " + hardwareAddress + " mtu 65535 up type veth peer name receive%[1]d address " + hardwareAddress + ` mtu 65535
link set receive%[1]d up
`
	addQueuesScript = `qdisc add dev send%[1]d root tbf rate %[3]dbps burst 70000 limit %[4]d
qdisc add dev receive%[1]d root tbf rate %[3]dbps burst 70000 limit %[4]d
qdisc add dev receive%[1]d clsact
filter add dev receive%[1]d ingress protocol ip u32 match u32 0 0 action mirred ingress redirect dev lo
filter add dev lo egress protocol ip prio 1 u32 match ip src %[2]s/32 action mirred egress redirect dev send%[1]d
filter add dev lo ingress protocol ip prio 1 u32 match ip dst %[2]s/32 action mirred egress redirect dev receive%[1]d
`
)

func (n *Network) setCaps(caps []Cap) error {
	if slices.Equal(caps, n.caps) {
		return nil
	}
	if err := n.removeCaps(); err != nil || len(caps) == 0 {
		return err
	}
	// A queue holds 50 ms of traffic, and at least four of the loopback interface's packets.
	const queuesPerSecond, minQueueBytes = 20, 4 * 66_000
	links, queues := "", "qdisc add dev lo clsact\n"
	for index, limit := range caps {
		links += fmt.Sprintf(addLinksScript, index)
		queues += fmt.Sprintf(addQueuesScript, index, limit.Address, limit.BytesPerSecond, max(limit.BytesPerSecond/queuesPerSecond, minQueueBytes))
	}
	if err := acceptLoopbackAddresses(); err != nil {
		return err
	}
	if err := runScript("link set lo address "+hardwareAddress+"\n"+links, "ip", "-batch", "-"); err != nil {
		return err
	}
	n.caps = slices.Clone(caps)
	return runScript(queues, "tc", "-batch", "-")
}

// acceptLoopbackAddresses lets interfaces that are created later deliver packets between local addresses.
func acceptLoopbackAddresses() error {
	for setting, value := range map[string]string{"all/route_localnet": "1", "all/accept_local": "1", "all/rp_filter": "0", "default/rp_filter": "0"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+setting, []byte(value), 0); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) removeCaps() error {
	if len(n.caps) == 0 {
		return nil
	}
	if err := runScript("qdisc delete dev lo clsact\n", "tc", "-batch", "-"); err != nil {
		return err
	}
	var links strings.Builder
	for index := range n.caps {
		fmt.Fprintf(&links, "link delete send%d\n", index)
	}
	n.caps = nil
	return runScript(links.String(), "ip", "-batch", "-")
}

// CountSentBytes returns what the address of Caps[capIndex] has sent since the caps last changed.
func (n *Network) CountSentBytes(capIndex int) (byteCount int64, err error) {
	output, err := exec.Command("tc", "-s", "qdisc", "show", "dev", fmt.Sprint("send", capIndex)).CombinedOutput()
	if err == nil {
		_, statistics, _ := strings.Cut(string(output), "Sent ")
		_, err = fmt.Sscan(statistics, &byteCount)
	}
	if err != nil {
		return 0, fmt.Errorf("read the statistics of tc: %w: %s", err, output)
	}
	return byteCount, nil
}
