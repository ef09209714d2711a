package member

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	resolvedAddressesSuffix  = ".addresses"
	resolvedAddressesVersion = 1
)

// RetainedState is what a process keeps from one Open to the next, because DNS may be down or the credentials invalid by then.
// The zero value is ready. Only one Host may use it at a time.
type RetainedState struct {
	credentials *credentials.Member
	resolver    *transport.Resolver
	// listenAddresses maps each flag's listen address to its last resolution.
	listenAddresses map[string]netip.AddrPort
}

// resolvedAddresses is the payload of a checksummed file in a voter's runtime directory.
type resolvedAddresses struct {
	Version       int    `json:"version"`
	BootID        string `json:"boot_id"`
	DataDirectory string `json:"data_directory"`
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
		state.resolver = &transport.Resolver{System: c.SystemResolver, FallbackIPs: stored.Hosts}
		if state.listenAddresses = stored.ListenAddresses; state.listenAddresses == nil {
			state.listenAddresses = map[string]netip.AddrPort{}
		}
	}
	return state
}

// getResolvedAddressesPath is not in the data directory, because the voters of a copy must not contact the original's.
func (c Config) getResolvedAddressesPath() string {
	return filepath.Join(c.RuntimeDirectory, url.PathEscape(c.Name)+resolvedAddressesSuffix)
}

// loadResolvedAddresses returns nothing unless the file is from this boot and for this data directory, like a freshness marker,
// and no older than maxStoredAddressAge.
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
	}
	if bootID, bootError := voterstore.ReadBootID(); err != nil || bootError != nil || stored.BootID != bootID || stored.DataDirectory != c.DataDirectory {
		return resolvedAddresses{}
	}
	if info, err := os.Stat(c.getResolvedAddressesPath()); err != nil || time.Since(info.ModTime()).Abs() > maxStoredAddressAge {
		c.Logger.Info("the stored IP addresses of the voters may be outdated, so this start needs DNS", "max_age", maxStoredAddressAge)
		return resolvedAddresses{}
	}
	return stored
}

// writeResolvedAddresses replaces the file. The voter's store creates the runtime directory.
func (c Config) writeResolvedAddresses(payload []byte) error {
	if c.PrepareRuntimeDirectory != nil {
		if err := c.PrepareRuntimeDirectory(); err != nil {
			return err
		}
	}
	return vfs.WriteChecksummedFile(vfs.OS, c.getResolvedAddressesPath(), payload)
}

// storeResolvedAddresses keeps the file and its modification time current until ctx ends. It writes none if no voter has a host name.
func (h *Host) storeResolvedAddresses(ctx context.Context, listenAddresses map[string]netip.AddrPort) {
	bootID, _ := voterstore.ReadBootID() // A voter does not start without it.
	for hasWarned := false; notify.Sleep(ctx, addressStoreInterval); {
		current := resolvedAddresses{
			Version: resolvedAddressesVersion, BootID: bootID, DataDirectory: h.Config.DataDirectory,
			Hosts: map[string][]netip.Addr{}, ListenAddresses: listenAddresses,
		}
		hasHostName := false
		for _, voter := range slices.Concat(h.Config.Voters, h.Uplink.ListVoters(), []service.Endpoint{{Address: h.Config.AdvertiseAddress}}) {
			host, _, _ := net.SplitHostPort(voter.Address)
			if ip, err := netip.ParseAddr(host); err == nil {
				current.Hosts[host] = []netip.Addr{ip}
			} else if ips, _ := h.Dialer.Resolver.GetIPs(host); len(ips) > 0 {
				// A name server may rotate the addresses.
				current.Hosts[host], hasHostName = slices.SortedFunc(slices.Values(ips), netip.Addr.Compare), true
			} else if ips := h.Dialer.Resolver.FallbackIPs[host]; len(ips) > 0 {
				current.Hosts[host], hasHostName = ips, true
			}
		}
		if !hasHostName {
			continue
		}
		payload, err := json.Marshal(current)
		// The file can be deleted while the voter runs, as systemd-logind does at a logout.
		if storedPayload, _ := vfs.ReadChecksummedFile(vfs.OS, h.Config.getResolvedAddressesPath()); slices.Equal(payload, storedPayload) {
			err = os.Chtimes(h.Config.getResolvedAddressesPath(), time.Time{}, time.Now())
		} else if err == nil {
			err = h.Config.writeResolvedAddresses(payload)
		}
		if err != nil && !hasWarned {
			hasWarned = true
			h.Config.Logger.Warn("cannot store the IP addresses of the voters, so the next start may need DNS", "error", err)
		}
	}
}
