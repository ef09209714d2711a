package member

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	resolvedAddressesFileName = "addresses"
	resolvedAddressesVersion  = 1
)

// RetainedState is what a process keeps from one Open to the next, because DNS may be down or the credentials invalid by then.
// The zero value is ready. Only one Host may use it at a time.
type RetainedState struct {
	credentials     *credentials.Member
	resolver        *transport.Resolver
	listenAddresses *listenAddresses
}

// resolvedAddresses is the payload of a checksummed file in a voter's data directory. A stale address is harmless,
// because a voter accepts only a process that reaches it in turn.
type resolvedAddresses struct {
	Version int `json:"version"`
	// Hosts has the IP addresses of the voters' host names.
	Hosts           map[string][]netip.Addr   `json:"hosts"`
	ListenAddresses map[string]netip.AddrPort `json:"listen_addresses"`
}

// getRetainedState initializes c.Retained on its first use, or returns a new state if that is nil.
func (c Config) getRetainedState() *RetainedState {
	state := c.Retained
	if state == nil {
		state = &RetainedState{}
	}
	if state.resolver == nil {
		stored := c.loadResolvedAddresses()
		state.resolver = &transport.Resolver{System: c.SystemResolver, StoredIPs: stored.Hosts}
		state.listenAddresses = newListenAddresses(stored.ListenAddresses)
	}
	return state
}

func (c Config) getResolvedAddressesPath() string {
	return filepath.Join(c.DataDirectory, resolvedAddressesFileName)
}

func (c Config) loadResolvedAddresses() (stored resolvedAddresses) {
	if c.Role != service.RoleVoter {
		return resolvedAddresses{}
	}
	payload, err := vfs.ReadChecksummedFile(vfs.OS, c.getResolvedAddressesPath())
	if err == nil {
		err = json.Unmarshal(payload, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Logger.Warn("the stored IP addresses of the voters are unreadable, so this start needs DNS", "error", err)
		return resolvedAddresses{}
	}
	return stored
}

// storeResolvedAddresses keeps the file current until ctx ends. It writes none if no voter has a host name.
func (h *Host) storeResolvedAddresses(ctx context.Context) {
	storedPayload, _ := vfs.ReadChecksummedFile(vfs.OS, h.Config.getResolvedAddressesPath()) // An unreadable file is replaced.
	for hasWarned := false; notify.Sleep(ctx, addressStoreInterval); {
		current := resolvedAddresses{
			Version: resolvedAddressesVersion, Hosts: map[string][]netip.Addr{}, ListenAddresses: h.Config.Retained.listenAddresses.listResolved(),
		}
		for _, voter := range slices.Concat(h.Config.Voters, h.Uplink.ListVoters(), []service.Endpoint{{Address: h.Config.AdvertiseAddress}}) {
			host, _, _ := net.SplitHostPort(voter.Address)
			if _, err := netip.ParseAddr(host); err == nil {
				continue
			}
			if ips, _ := h.Dialer.Resolver.GetIPs(host); len(ips) > 0 {
				// A name server may rotate the addresses.
				current.Hosts[host] = slices.SortedFunc(slices.Values(ips), netip.Addr.Compare)
			}
		}
		payload, err := json.Marshal(current)
		if len(current.Hosts) == 0 || slices.Equal(payload, storedPayload) {
			continue
		}
		if err = cmp.Or(err, vfs.WriteChecksummedFile(vfs.OS, h.Config.getResolvedAddressesPath(), payload)); err == nil {
			storedPayload = payload
		} else if !hasWarned {
			hasWarned = true
			h.Config.Logger.Warn("cannot store the IP addresses of the voters, so the next start may need DNS", "error", err)
		}
	}
}
