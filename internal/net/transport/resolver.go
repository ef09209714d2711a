package transport

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// Resolver keeps the last good addresses of host names, and looks them up in the background. A
// caller waits for DNS only if the host has never been resolved, and a lookup outlives that caller's
// timeout, so a slow name server serves its next attempt. A failure, even "no such host", removes no
// address. The zero value is ready, and a Resolver is safe for concurrent use.
type Resolver struct {
	// System performs the lookups. It is immutable, and nil means net.DefaultResolver.
	System *net.Resolver
	// StoredIPs is immutable. It has addresses from an earlier process, which serve if the first lookup fails or
	// outlasts storedAddressDelay, until one succeeds.
	StoredIPs map[string][]netip.Addr

	mutex sync.Mutex
	hosts map[string]*hostRecord
}

// hostRecord is guarded by Resolver.mutex.
type hostRecord struct {
	// ips is empty until a lookup succeeds, except for a host in StoredIPs. It is replaced, and never modified.
	ips []netip.Addr
	// creationTime is when the host was first needed.
	creationTime time.Time
	// err and endTime describe the last lookup that ended.
	err     error
	endTime time.Time
	// lookupDone is not nil during a lookup, and is closed at its end.
	lookupDone chan struct{}
}

// getHostName returns "" if address needs no lookup, because it has an IP address or is malformed.
func getHostName(address string) string {
	host, _, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); err == nil {
		return ""
	}
	return host
}

// Refresh starts a lookup for the host:port address, unless one is running. It never blocks.
func (r *Resolver) Refresh(address string) {
	if host := getHostName(address); host != "" {
		r.refreshHost(host)
	}
}

// IsResolved reports whether the host:port address can be used without a lookup.
func (r *Resolver) IsResolved(address string) bool {
	host := getHostName(address)
	if host == "" {
		return true
	}
	ips, _ := r.getResult(host)
	return len(ips) > 0
}

// HasMoved reports whether the host name of the host:port address is known to have other addresses than ip. It never blocks.
func (r *Resolver) HasMoved(address string, ip netip.Addr) bool {
	host := getHostName(address)
	if host == "" {
		return false
	}
	ips, _ := r.GetIPs(host)
	return len(ips) > 0 && !slices.Contains(ips, ip.Unmap())
}

// WaitUntilResolved lets a caller that makes only one attempt keep the first lookup out of its dial timeout.
func (r *Resolver) WaitUntilResolved(ctx context.Context, address string) error {
	if r.IsResolved(address) {
		return nil
	}
	_, _, err := r.resolveHost(ctx, getHostName(address))
	return err
}

// GetIPs returns the known addresses of host, and the error of its last lookup. It never blocks,
// and starts a lookup if one is due. The result must not be modified.
func (r *Resolver) GetIPs(host string) ([]netip.Addr, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.findRecordLocked(host)
	if age := time.Since(record.endTime); age >= refreshInterval || record.err != nil && age >= retryInterval {
		r.startLookupLocked(host, record)
	}
	return record.ips, record.err
}

// resolveHost starts a lookup, and waits for it only if no address is known. lookupDone is closed at its end.
func (r *Resolver) resolveHost(ctx context.Context, host string) (ips []netip.Addr, lookupDone <-chan struct{}, err error) {
	ips, lookupDone, delay := r.refreshHost(host)
	if len(ips) > 0 && delay <= 0 {
		return ips, lookupDone, nil
	}
	var useStored <-chan time.Time
	if len(ips) > 0 {
		useStored = time.After(delay)
	}
	select {
	case <-lookupDone:
	case <-useStored:
	case <-ctx.Done():
		return nil, nil, &net.DNSError{Name: host, Err: "no answer yet: " + ctx.Err().Error(), UnwrapErr: ctx.Err(), IsTimeout: true}
	}
	if ips, err = r.getResult(host); len(ips) > 0 {
		return ips, lookupDone, nil
	}
	return nil, nil, cmp.Or(err, error(&net.DNSError{Name: host, Err: "no address"}))
}

// refreshHost returns a positive delay while knownIPs are stored ones, and the first lookup may still answer in time.
func (r *Resolver) refreshHost(host string) (knownIPs []netip.Addr, lookupDone <-chan struct{}, delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.findRecordLocked(host)
	r.startLookupLocked(host, record)
	if record.endTime.IsZero() {
		delay = storedAddressDelay - time.Since(record.creationTime)
	}
	return record.ips, record.lookupDone, delay
}

func (r *Resolver) getResult(host string) ([]netip.Addr, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record := r.hosts[host]; record != nil {
		return record.ips, record.err
	}
	return r.StoredIPs[host], nil
}

func (r *Resolver) findRecordLocked(host string) *hostRecord {
	if r.hosts == nil {
		r.hosts = map[string]*hostRecord{}
	}
	if r.hosts[host] == nil {
		if len(r.hosts) >= maxHostCount {
			r.evictRecordLocked()
		}
		r.hosts[host] = &hostRecord{ips: r.StoredIPs[host], creationTime: time.Now()}
	}
	return r.hosts[host]
}

// evictRecordLocked removes the host that has gone longest without a lookup, and so without use.
func (r *Resolver) evictRecordLocked() {
	oldestHost, oldestTime := "", time.Now()
	for host, record := range r.hosts {
		if record.lookupDone == nil && !record.endTime.After(oldestTime) {
			oldestHost, oldestTime = host, record.endTime
		}
	}
	delete(r.hosts, oldestHost)
}

func (r *Resolver) startLookupLocked(host string, record *hostRecord) {
	if record.lookupDone != nil {
		return
	}
	record.lookupDone = make(chan struct{})
	time.AfterFunc(time.Until(record.endTime.Add(minLookupInterval)), func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		ips, err := cmp.Or(r.System, net.DefaultResolver).LookupNetIP(ctx, "ip", host)
		for index, ip := range ips {
			ips[index] = ip.Unmap()
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if len(ips) > 0 {
			record.ips = ips
		}
		close(record.lookupDone)
		record.err, record.endTime, record.lookupDone = err, time.Now(), nil
	})
}
