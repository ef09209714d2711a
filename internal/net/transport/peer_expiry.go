package transport

import (
	"slices"
	"sync"
	"time"
)

// peerExpiryTable holds when the latest certificate of each connected member expires. The zero value is empty.
type peerExpiryTable struct {
	mutex  sync.Mutex
	byName map[string]peerExpiry
}

type peerExpiry struct {
	expiryTime      time.Time
	connectionCount int
}

func (t *peerExpiryTable) addConnection(name string, expiryTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byName == nil {
		t.byName = map[string]peerExpiry{}
	}
	t.byName[name] = peerExpiry{expiryTime, t.byName[name].connectionCount + 1}
}

func (t *peerExpiryTable) removeConnection(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.byName[name]; peer.connectionCount > 1 {
		t.byName[name] = peerExpiry{peer.expiryTime, peer.connectionCount - 1}
	} else {
		delete(t.byName, name)
	}
}

// listExpiringBefore returns sorted names.
func (t *peerExpiryTable) listExpiringBefore(limit time.Time) (names []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, peer := range t.byName {
		if peer.expiryTime.Before(limit) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
