package voter

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	// formerVotersFileName is a vfs.WriteChecksummedFile of comma-separated addresses, oldest first.
	formerVotersFileName = "former-voters"
	// baselineFileName is a vfs.WriteChecksummedFile of a relocationBaseline in JSON. It exists until a relocation is proven to be no copy.
	baselineFileName = "relocation-baseline"
	// maxFormerAddressCount holds four relocations.
	maxFormerAddressCount = 4 * raft.MaxVoters
	// ownerContactTimeout is how long a voter that has started waits for the owner of a name, before it admits another address.
	ownerContactTimeout = 3 * time.Second
)

// A relocation is a start without a marker, at which most voters have other addresses than the data directory states. Every voter of a copy
// of the cluster has one, and the original may still run at the former addresses. The consensus mutex guards the fields.
type relocation struct {
	// stored has the addresses in the data directory. It is nil if a marker covered that, or if the voter was verified without a relocation.
	stored service.VoterSet
	// loadTime is the start of this process.
	loadTime time.Time
	// isDetected is true if this process has found a relocation.
	isDetected bool
	// formerAddresses also has those of earlier processes. It is immutable.
	formerAddresses []string
	// isUnmoved is true for each peer that has connected from its address in stored.
	isUnmoved [raft.MaxVoters]bool
	// hasReturned is true once this process has found most voters at former addresses.
	hasReturned bool
	// storedVector and loadedAddresses are the data directory's incarnations and former addresses before the relocation.
	storedVector    raft.Vector
	loadedAddresses []string
	// isResumed is true if they are those of an earlier process, which stopped before it had hasVerifiedPeer.
	isResumed bool
	// hasVerifiedPeer is true once a peer has shown that it has stayed verified since storedVector. The relocation was then no copy.
	hasVerifiedPeer bool
	// fileMutex orders the writes of formerAddresses. It precedes the consensus mutex.
	fileMutex sync.Mutex
}

// relocationBaseline is the stored form of storedVector and loadedAddresses. A recovery overwrites their sources before the voter is verified.
type relocationBaseline struct {
	Vector          raft.Vector `json:"vector"`
	FormerAddresses []string    `json:"former_addresses"`
}

func (m *mesh) loadRelocation(image raft.DiskImage) {
	m.relocation.loadTime = time.Now()
	for id, name := range m.consensus.names {
		if address := image.State.Vector[id].Address; address != "" && image.Freshness != raft.FreshnessProven {
			m.relocation.stored = append(m.relocation.stored, service.Endpoint{Name: name, Address: address})
		}
	}
	if payload, err := vfs.ReadChecksummedFile(m.host.NewFileSystem(), m.getFormerVotersPath()); err == nil {
		m.relocation.formerAddresses = strings.FieldsFunc(string(payload), func(character rune) bool { return character == ',' })
	} else if !errors.Is(err, fs.ErrNotExist) {
		m.host.Config.Logger.Warn("the voters' former addresses are unreadable, so a new member cannot tell whether this cluster may be a copy", "error", err)
	}
	m.relocation.storedVector, m.relocation.loadedAddresses = image.State.Vector, m.relocation.formerAddresses
	// Without a readable baseline, all former addresses stay.
	var baseline relocationBaseline
	if payload, err := vfs.ReadChecksummedFile(m.host.NewFileSystem(), m.getBaselinePath()); err == nil && json.Unmarshal(payload, &baseline) == nil {
		m.relocation.resumeBaseline(baseline, slices.Index(m.consensus.names, m.host.Config.Name))
	}
}

// resumeBaseline adopts baseline if a voter other than ownID still has its incarnation, and so may have stayed verified.
func (r *relocation) resumeBaseline(baseline relocationBaseline, ownID int) {
	for id, incarnation := range baseline.Vector {
		if id != ownID && incarnation.Address != "" && incarnation == r.storedVector[id] {
			r.storedVector, r.loadedAddresses, r.isResumed = baseline.Vector, baseline.FormerAddresses, true
			return
		}
	}
}

func (m *mesh) getBaselinePath() string {
	return filepath.Join(m.host.Config.DataDirectory, baselineFileName)
}

// detectVerifiedPeerLocked follows each message from a peer.
func (m *mesh) detectVerifiedPeerLocked(message *raft.Message) {
	if r := &m.relocation; (r.isDetected || r.isResumed) && !r.hasVerifiedPeer && r.hasStayedVerified(message) && m.consensus.replica.GetVerifiedNonce() != 0 {
		r.hasVerifiedPeer = true
		m.detectRelocationLocked()
	}
}

// hasStayedVerified reports whether the sender of message is verified with its incarnation in storedVector, which no voter of a copy is.
// raft.FlagTrusted would not do, because an attested voter has it before it takes a new incarnation.
func (r *relocation) hasStayedVerified(message *raft.Message) bool {
	return message.Flags.Has(raft.FlagCanLead) && uint(message.From) < raft.MaxVoters && message.Vector[message.From] == r.storedVector[message.From]
}

func (m *mesh) getFormerVotersPath() string {
	return filepath.Join(m.host.Config.DataDirectory, formerVotersFileName)
}

// detectRelocationLocked follows each admission of a peer, so it precedes a recovery that counts that peer.
func (m *mesh) detectRelocationLocked() {
	r := &m.relocation
	previous := r.formerAddresses
	m.recordFormerAddressesLocked()
	current := []string{m.host.Config.AdvertiseAddress}
	for id, name := range m.consensus.names {
		address := m.peers[id][laneControl].statedAddress
		current = append(current, address)
		r.isUnmoved[id] = r.isUnmoved[id] || slices.Contains(r.stored, service.Endpoint{Name: name, Address: address})
	}
	if r.removeReusedAddresses(current, len(m.consensus.names)); !slices.Equal(r.formerAddresses, previous) {
		go m.storeFormerAddresses()
	}
}

// removeReusedAddresses removes current from formerAddresses once most of voterCount voters run at former addresses. No original can run there then.
// With hasVerifiedPeer, it removes those of current that are not in loadedAddresses.
func (r *relocation) removeReusedAddresses(current []string, voterCount int) {
	remaining := slices.DeleteFunc(slices.Clone(r.formerAddresses), func(address string) bool { return slices.Contains(current, address) })
	if r.hasReturned = r.hasReturned || 2*(len(r.formerAddresses)-len(remaining)) > voterCount; r.hasReturned {
		r.formerAddresses = remaining
	} else if r.hasVerifiedPeer {
		r.formerAddresses = slices.DeleteFunc(slices.Clone(r.formerAddresses), func(address string) bool {
			return slices.Contains(current, address) && !slices.Contains(r.loadedAddresses, address)
		})
	}
}

func (m *mesh) recordFormerAddressesLocked() {
	c, r := m.consensus, &m.relocation
	if r.isDetected {
		return
	}
	if c.replica.GetVerifiedNonce() != 0 {
		r.stored = nil
	}
	var current service.VoterSet
	for _, voter := range r.stored {
		address := m.peers[slices.Index(c.names, voter.Name)][laneControl].statedAddress
		if voter.Name == m.host.Config.Name {
			address = m.host.Config.AdvertiseAddress
		}
		current = append(current, service.Endpoint{Name: voter.Name, Address: cmp.Or(address, voter.Address)})
	}
	if r.isDetected = r.stored.Contradicts(current); !r.isDetected {
		return
	}
	addresses := slices.Clone(r.formerAddresses)
	for _, voter := range r.stored {
		addresses = append(slices.DeleteFunc(addresses, func(address string) bool { return address == voter.Address }), voter.Address)
	}
	r.formerAddresses = addresses[max(0, len(addresses)-maxFormerAddressCount):]
}

func (m *mesh) storeFormerAddresses() {
	m.relocation.fileMutex.Lock()
	defer m.relocation.fileMutex.Unlock()
	m.consensus.mutex.Lock()
	r, fileSystem := &m.relocation, m.host.NewFileSystem()
	addresses, needsBaseline, hasVerifiedPeer := r.formerAddresses, r.isDetected && !r.hasVerifiedPeer, r.hasVerifiedPeer
	baseline, baselineErr := json.Marshal(relocationBaseline{Vector: r.storedVector, FormerAddresses: r.loadedAddresses})
	m.consensus.mutex.Unlock()
	if needsBaseline && baselineErr == nil {
		baselineErr = vfs.WriteChecksummedFile(fileSystem, m.getBaselinePath(), baseline)
	}
	err := vfs.WriteChecksummedFile(fileSystem, m.getFormerVotersPath(), []byte(strings.Join(addresses, ",")))
	if err == nil && hasVerifiedPeer {
		baselineErr = vfs.RemoveIfExists(fileSystem, m.getBaselinePath())
	}
	if baselineErr != nil {
		m.host.Config.Logger.Warn("the relocation baseline was not updated, so after a restart addresses in use may stay among the former ones", "error", baselineErr)
	}
	if err != nil {
		m.host.Config.Logger.Warn("the voters' former addresses were not stored, so after a restart a new member cannot tell whether this cluster may be a copy", "error", err)
	}
}

func (m *mesh) listFormerAddresses() []string {
	m.consensus.mutex.Lock()
	defer m.consensus.mutex.Unlock()
	return m.relocation.formerAddresses
}

// getAnnouncedAddressLocked is getConfirmedAddressLocked, but does not wait for the fence of a relocated peer.
// The original's members would otherwise see the voters move one at a time, and follow them.
// Another address of an unmoved peer may be that of a second process with its name.
func (m *mesh) getAnnouncedAddressLocked(id raft.VoterID) string {
	address := m.getConfirmedAddressLocked(id)
	if m.relocation.isDetected && !m.relocation.isUnmoved[id] && slices.Contains(m.relocation.stored, service.Endpoint{Name: m.consensus.names[id], Address: address}) {
		return cmp.Or(m.peers[id][laneControl].statedAddress, address)
	}
	return address
}

// isOriginalVoter reports whether peer is at a former address while its name runs at another, and this voter has a former address too.
// This voter is then probably a copy's, at the address that the original's voters dial, and its vector would retire them all.
// The admission of such a peer would only make it wait for the name.
// isUndecided is true instead if this voter has just started, and so may not have reached the other address yet.
func (m *mesh) isOriginalVoter(peer service.Endpoint) (isOriginal, isUndecided bool) {
	c := m.consensus
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id, former := raft.VoterID(slices.Index(c.names, peer.Name)), m.relocation.formerAddresses
	if id == raft.NoVoter || !slices.Contains(former, peer.Address) || !slices.Contains(former, m.host.Config.AdvertiseAddress) {
		return false, false
	}
	owner := service.Endpoint{Name: peer.Name, Address: c.replica.GetAddress(id)}
	isOriginal = owner != peer && c.replica.IsInContact(id) && slices.Contains(m.listConnectedVotersLocked(false), owner)
	return isOriginal, owner != peer && !isOriginal && time.Since(m.relocation.loadTime) < ownerContactTimeout
}

func (c *consensus) getIncarnationNonce() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return uint64(c.replica.GetVerifiedNonce())
}
