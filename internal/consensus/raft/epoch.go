package raft

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// Epoch names a cold start: a fence without a verified voter's report, which needs every voter or an attestation. It is the nonce of the process that fenced.
//
// A block-level clone of the cluster has no markers, so it begins with a cold start that the original's voters never stored.
// Zero means that the directory has not run at wire.FeatureLevel4.
type Epoch uint64

// firstEpoch precedes the first cold start. It has no witnesses of its own; see originStatement.
const firstEpoch Epoch = 1

// completeEpochBit is set in every nonce. It is clear in the epoch of an attested cold start, which only a majority has stored.
// A reporter cannot know yet which kind it stores, so comparisons ignore the bit.
const completeEpochBit Epoch = 1

func (e Epoch) isAttested() bool { return e != 0 && e&completeEpochBit == 0 }

func (e Epoch) matches(other Epoch) bool { return e|completeEpochBit == other|completeEpochBit }

// maxKnownEpochCount lets the epochs fit a state file. A cold start adds about one for each voter.
const maxKnownEpochCount = 96

// Epochs is the durable record of cold starts.
type Epochs struct {
	// Current is the cold start that this directory's log and vector descend from.
	Current Epoch
	// Known has the newest first, and is padded with zeros.
	Known [maxKnownEpochCount]Epoch
}

func (e *Epochs) contains(epoch Epoch) bool {
	return epoch <= firstEpoch || epoch == e.Current || slices.ContainsFunc(e.Known[:], epoch.matches)
}

// merge adds lists, which each have their newest epoch first. It interleaves them, so that an outdated list displaces
// no recent epoch, and evicts the oldest that are neither Current nor in inUse.
func (e *Epochs) merge(inUse []Epoch, lists ...[]Epoch) {
	var merged []Epoch
	lists = append(lists, e.listKnown())
	for age := range maxKnownEpochCount {
		for _, list := range lists {
			if age < len(list) && !slices.Contains(merged, list[age]) {
				merged = append(merged, list[age])
			}
		}
	}
	for i := len(merged) - 1; len(merged) > maxKnownEpochCount; i-- {
		if !merged[i].matches(e.Current) && !slices.ContainsFunc(inUse, merged[i].matches) {
			merged = slices.Delete(merged, i, i+1)
		}
	}
	copy(e.Known[:], merged)
}

func (e *Epochs) listKnown() []Epoch {
	if count := slices.Index(e.Known[:], 0); count >= 0 {
		return slices.Clone(e.Known[:count])
	}
	return slices.Clone(e.Known[:])
}

// Encode writes:
//
//	current u64 | count uvarint | known u64...
func (e *Epochs) Encode(encoder *wire.Encoder) {
	encoder.PutUint64(uint64(e.Current))
	encodeEpochList(encoder, e.listKnown())
}

// DecodeEpochs reads what Epochs.Encode wrote.
func DecodeEpochs(decoder *wire.Decoder) Epochs {
	epochs := Epochs{Current: Epoch(decoder.ReadUint64())}
	copy(epochs.Known[:], decodeEpochList(decoder))
	return epochs
}

func encodeEpochList(encoder *wire.Encoder, epochs []Epoch) {
	encoder.PutUvarint(uint64(len(epochs)))
	for _, epoch := range epochs {
		encoder.PutUint64(uint64(epoch))
	}
}

func decodeEpochList(decoder *wire.Decoder) (epochs []Epoch) {
	for range decoder.ReadCount() {
		epochs = append(epochs, Epoch(decoder.ReadUint64()))
	}
	if len(epochs) > maxKnownEpochCount || slices.Contains(epochs, 0) {
		decoder.Failf("the list of %d epochs has a zero or exceeds the limit of %d", len(epochs), maxKnownEpochCount)
	}
	return epochs
}

// hasEpoch is true from wire.FeatureLevel4 on.
func (r *Replica) hasEpoch() bool { return r.state.Epochs.Current != 0 }

// setEpoch leaves it to the caller to persist the state.
func (r *Replica) setEpoch(epoch Epoch) {
	r.addKnownEpoch(epoch)
	r.state.Epochs.Current = epoch
}

func (r *Replica) addKnownEpoch(epoch Epoch) {
	if epoch > firstEpoch && !slices.ContainsFunc(r.state.Epochs.Known[:], epoch.matches) {
		r.state.Epochs.merge(r.epochProof.statedEpochs[:], []Epoch{epoch | completeEpochBit})
	}
}

// adoptInitialEpoch gives a directory without an epoch that of a confirmed peer, or firstEpoch.
func (r *Replica) adoptInitialEpoch(epoch Epoch) {
	if !r.hasEpoch() && epoch != 0 && r.state.IsEstablished {
		r.setEpoch(epoch)
		r.persistState()
	}
}

// inheritEpoch takes the epoch of the first verified peer that a recovering process hears, and of such peers' reports. The write precedes
// those of that peer's batches and incarnations, so a directory that receives them in a clone has the clone's epoch.
func (r *Replica) inheritEpoch(message *Message) {
	r.adoptInitialEpoch(message.Epoch)
	isSource := message.Flags.Has(FlagVerified) && (!r.epochProof.hasInherited || message.Kind == KindFenceReply)
	if isSource && !r.isFenced() && message.Epoch != 0 && message.Epoch != r.state.Epochs.Current {
		r.epochProof.hasInherited = true
		r.setEpoch(message.Epoch)
		r.persistState()
	}
}

// observeEpoch stores a trusted peer's epoch. This directory lacks it if a second process at its address reported to that cold start.
func (r *Replica) observeEpoch(message *Message) {
	if r.isFenced() && r.hasEpoch() && message.Flags.Has(FlagTrusted) && !r.state.Epochs.contains(message.Epoch) {
		r.addKnownEpoch(message.Epoch)
		r.persistState()
	}
}

// storeRequesterEpoch precedes a report to a fence that may be a cold start.
func (r *Replica) storeRequesterEpoch(fence *Message) {
	if r.phase != PhaseVerified && r.hasEpoch() {
		r.epochProof.requesterEpochs[fence.From] = Epoch(fence.Nonce)
		r.addKnownEpoch(Epoch(fence.Nonce))
	}
}

// updateEpochs follows a complete fence, and starts an epoch if that was a cold start.
func (r *Replica) updateEpochs(reports *[MaxVoters]report) {
	if !r.hasEpoch() {
		return
	}
	r.mergeReportedEpochs(*reports)
	hasStoredNonce := func(id VoterID) bool { return slices.Contains(reports[id].knownEpochs, Epoch(r.nonce)) }
	switch {
	case r.countPeers(hasStoredNonce) == len(r.peerIDs):
		r.setEpoch(Epoch(r.nonce))
	case r.isMajorityWithSelf(hasStoredNonce) && r.countPeers(func(id VoterID) bool { return reports[id].flags.Has(FlagVerified) }) == 0:
		r.setEpoch(Epoch(r.nonce) &^ completeEpochBit)
	}
}

// mergeReportedEpochs keeps the epochs that cannot be a clone's: those that a trusted voter or a majority lists, or that are in use here.
// An untrusted directory, this one included, may have reported to a clone's cold start without recovering there. Its list
// would make every voter a witness of that clone.
func (r *Replica) mergeReportedEpochs(reports [MaxVoters]report) {
	epochs := &r.state.Epochs
	reports[r.config.Self] = report{flags: r.getSenderFlags(), epoch: epochs.Current, knownEpochs: epochs.listKnown()}
	isUnproven := func(epoch Epoch) bool {
		listerCount := 0
		for _, reply := range reports {
			isListed := slices.Contains(reply.knownEpochs, epoch)
			if isListed && reply.flags.Has(FlagTrusted) || reply.epoch.matches(epoch) {
				return false
			} else if isListed {
				listerCount++
			}
		}
		return listerCount < r.majority && !slices.Contains(r.epochProof.requesterEpochs[:], epoch)
	}
	var lists [][]Epoch
	for _, reply := range reports {
		lists = append(lists, slices.DeleteFunc(slices.Clone(reply.knownEpochs), isUnproven))
	}
	epochs.Known = [maxKnownEpochCount]Epoch{}
	epochs.merge(r.epochProof.statedEpochs[:], lists...)
}
