package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/archive/trimplan"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

// This file simulates clusters that share an archive, with the real replicated state and the rules of package trimplan.
// Each step is one commit or one call to the store, and a leader can crash between any two.

const (
	simulatedRetention   = 100 * time.Second
	simulatedGracePeriod = 40 * time.Second
	trimSeedCount        = 60
	trimStepCount        = 4000
)

type simulatedObject struct {
	ownerID  event.ClusterID
	endIndex event.Index
}

type trimWorld struct {
	t        *testing.T
	random   *rand.Rand
	clusters []*trimCluster
	// elapsed is the true time. All voters' wall clocks have the same clockError.
	elapsed, clockError time.Duration
	objects             map[simulatedObject]bool
	manifests           map[event.ClusterID]trimplan.Cluster
	// trimTimes has when each object first became trimmed in any cluster.
	trimTimes map[simulatedObject]time.Duration
}

type trimCluster struct {
	*trimWorld
	id, parentID           event.ClusterID
	isRehearsal, isRetired bool
	machine                *logstate.Machine
	positions              []event.LogPosition
	catalog                []simulatedObject
	ledger                 trimplan.Ledger
	// checkpointIndex and checkpointTrim describe the state from which a restore would start.
	checkpointIndex event.Index
	checkpointTrim  logstate.Trim
	// delayedWrites commit at any later step, also after a crash.
	delayedWrites []event.StateWrite
	// retentionBound is the latest timestamp that a retention may remove, whatever the clocks say.
	retentionBound event.Timestamp

	// A crash loses these.
	uptime    time.Duration
	deletions []simulatedObject
}

func (w *trimWorld) getWallTime() event.Timestamp {
	return event.Timestamp(24*time.Hour + w.elapsed + w.clockError)
}

func (c *trimCluster) applyBatch(batch event.Batch) {
	requireNoError(c.t, c.machine.Apply(batch))
	c.positions = append(c.positions, batch.LogPosition())
}

func (c *trimCluster) getNextTimestamp() event.Timestamp {
	return max(c.getWallTime(), c.machine.LogPosition().Timestamp)
}

func (c *trimCluster) appendEvent() {
	request, err := event.NewAppend(fmt.Sprint(len(c.positions)), "", event.Event{})
	requireNoError(c.t, err)
	draft := event.UnencodedBatch{Term: 1, Timestamp: c.getNextTimestamp(), FeatureLevel: wire.FeatureLevel4, Appends: []event.Append{request}}
	c.applyBatch(draft.Encode(event.CodecNone).AttachTo(c.machine.LogPosition()))
}

func (c *trimCluster) commitWrite(write event.StateWrite) {
	position, previous := c.machine.LogPosition(), c.machine.GetTrim()
	record := event.ControlRecord{Ticket: event.IdempotencyToken{Nonce: c.random.Uint64(), BaseIndex: position.Index}, StateWrite: write}
	c.applyBatch(event.BuildControlBatch(position, 1, 0, c.getNextTimestamp(), []event.ControlRecord{record}))
	start := c.machine.GetTrim().Last
	if start.Index < previous.Last.Index {
		c.t.Fatalf("the start has moved back from batch %d to %d", previous.Last.Index, start.Index)
	}
	if entry, exists := c.machine.Get(logstate.CursorPrefix + "reader"); exists {
		if offset := event.Offset(wire.NewDecoder(entry.Value[1:]).ReadUvarint()); previous.Last.EndOffset <= offset && offset < start.EndOffset {
			c.t.Fatalf("a trim to offset %d has passed the cursor at %d", start.EndOffset, offset)
		}
	}
	for _, object := range c.catalog {
		if _, exists := c.trimTimes[object]; !exists && object.endIndex <= start.Index {
			c.trimTimes[object] = c.elapsed
		}
	}
}

func (c *trimCluster) commitDelayedWrite() {
	if len(c.delayedWrites) > 0 {
		index := c.random.IntN(len(c.delayedWrites))
		write := c.delayedWrites[index]
		c.delayedWrites = slices.Delete(c.delayedWrites, index, index+1)
		c.commitWrite(write)
	}
}

func (c *trimCluster) proposeTrim(last event.LogPosition) {
	c.delayedWrites = append(c.delayedWrites, event.StateWrite{Key: logstate.TrimKey, Value: logstate.EncodeTrim(last, nil)})
}

func (c *trimCluster) moveCursor() {
	encoder := wire.Encoder{Buffer: []byte{1}}
	encoder.PutUvarint(uint64(drawElement(c.random, c.positions[len(c.positions)/2:]...).EndOffset))
	c.commitWrite(event.StateWrite{Key: logstate.CursorPrefix + "reader", Value: encoder.Buffer})
}

func (c *trimCluster) uploadObject() {
	if object := (simulatedObject{c.id, c.machine.LogPosition().Index}); len(c.catalog) == 0 || c.catalog[len(c.catalog)-1].endIndex < object.endIndex {
		c.catalog, c.objects[object] = append(c.catalog, object), true
	}
}

func (c *trimCluster) writeCheckpoint() {
	c.uploadObject()
	c.checkpointIndex, c.checkpointTrim = c.machine.LogPosition().Index, c.machine.GetTrim()
}

func (c *trimCluster) writeManifest() {
	c.manifests[c.id] = trimplan.Cluster{ID: c.id, ParentID: c.parentID, IsRetired: c.isRetired, ExpiredIndex: c.ledger.Expired.Last.Index}
}

// tickLedger takes what the leader's monotonic clock has measured.
func (c *trimCluster) tickLedger(measured time.Duration, hasAgreement bool) {
	c.uptime += trimplan.CountTick(measured)
	input := trimplan.Input{
		Uptime: c.uptime, Trim: c.machine.GetTrim(), Retention: simulatedRetention, IsRehearsal: c.isRehearsal, FirstTime: c.positions[0].Timestamp,
		HasArchive: true, GracePeriod: simulatedGracePeriod, CheckpointIndex: c.checkpointIndex,
	}
	if hasAgreement {
		input.AgreedTime = c.getWallTime()
	}
	if !c.ledger.IsDue(input) {
		return
	}
	c.ledger, c.uptime = c.ledger.Advance(input), 0
	trimTime := c.ledger.GetTrimTime(input)
	count := slices.IndexFunc(c.positions, func(position event.LogPosition) bool { return position.Timestamp >= trimTime })
	if count <= 0 {
		return
	}
	switch last := c.positions[count-1]; {
	case c.isRehearsal || !hasAgreement:
		c.t.Fatalf("the retention trims in a rehearsal (%v), or without agreeing clocks", c.isRehearsal)
	case last.Timestamp > c.getWallTime()-event.Timestamp(simulatedRetention):
		c.t.Fatalf("the retention trims an event of the age %s", time.Duration(c.getWallTime()-last.Timestamp))
	case last.Timestamp > c.retentionBound:
		c.t.Fatalf("the retention trims %s more than twice the uptime", time.Duration(last.Timestamp-c.retentionBound))
	default:
		c.proposeTrim(last)
	}
}

// advanceDeletion begins a pass, or deletes one object of the current one.
func (c *trimCluster) advanceDeletion() {
	if len(c.deletions) > 0 {
		if object := c.deletions[0]; slices.Contains(c.catalog, object) && c.objects[object] && c.elapsed-c.trimTimes[object] < simulatedGracePeriod {
			c.t.Fatalf("%v is deleted %s after its trim", object, c.elapsed-c.trimTimes[object])
		}
		delete(c.objects, c.deletions[0])
		c.deletions = c.deletions[1:]
		return
	}
	c.writeManifest()
	var survey trimplan.Survey
	for _, other := range c.clusters {
		survey = append(survey, c.manifests[other.id])
	}
	for _, deletion := range survey.SelectDeletions(c.id, []event.ClusterID{c.catalog[0].ownerID}) {
		for _, owner := range c.clusters {
			for _, object := range owner.catalog {
				if owner.id == deletion.OwnerID && object.ownerID == owner.id && c.objects[object] && deletion.Covers(object.endIndex) {
					c.deletions = append(c.deletions, object)
				}
			}
		}
	}
}

// startSuccessor forks c. A successor of v0.3.0 writes no manifest, and so states neither its parent nor an expiry.
func (c *trimCluster) startSuccessor(isRehearsal, hasManifest bool) {
	c.uploadObject()
	forked := *c
	forked.id = event.NewClusterID([16]byte{byte(len(c.clusters) + 1)}, c.machine.LogPosition())
	forked.machine, _ = logstate.Decode(c.machine.Encode())
	forked.positions, forked.catalog, forked.delayedWrites, forked.deletions = slices.Clone(c.positions), slices.Clone(c.catalog), nil, nil
	forked.parentID, forked.isRehearsal, c.isRetired = c.id, isRehearsal, !isRehearsal
	c.clusters = append(c.clusters, &forked)
	c.writeManifest()
	if c.manifests[forked.id] = (trimplan.Cluster{ID: forked.id}); hasManifest {
		forked.writeManifest()
	} else {
		forked.parentID = event.ClusterID{}
	}
}

func (w *trimWorld) checkObjects() {
	for _, c := range w.clusters {
		for _, object := range c.catalog {
			if !c.isRetired && !w.objects[object] && object.endIndex > c.checkpointTrim.Last.Index {
				w.t.Fatalf("cluster %s, whose checkpoint starts after batch %d, has lost %v", c.id, c.checkpointTrim.Last.Index, object)
			}
		}
	}
}

func (w *trimWorld) advanceTime(hasFaults bool) {
	// A jump of the monotonic clock may count for 1.5 s that have not passed.
	measured := trimplan.TickInterval
	if w.elapsed += measured; hasFaults && w.random.IntN(200) == 0 {
		measured, w.elapsed = 1000*time.Hour, w.elapsed+3*trimplan.TickInterval
	}
	for _, c := range w.clusters {
		counted := min(measured, 4*trimplan.TickInterval)
		c.retentionBound = max(c.retentionBound, c.machine.GetTrim().Last.Timestamp+event.Timestamp(2*c.uptime)) + event.Timestamp(2*counted)
		if !c.isRetired {
			c.tickLedger(measured, !hasFaults || w.random.IntN(4) > 0)
		}
	}
}

func (w *trimWorld) runRandomStep(hasManualTrims bool) {
	c := drawElement(w.random, w.clusters...)
	switch draw := w.random.IntN(1000); {
	case draw < 350:
		w.advanceTime(true)
	case draw < 600:
		c.advanceDeletion() // A superseded cluster may still be running.
	case c.isRetired:
	case draw < 780:
		c.appendEvent()
	case draw < 870:
		c.commitDelayedWrite()
	case draw < 930:
		c.uploadObject()
	case draw < 950:
		c.moveCursor()
	case draw < 975:
		c.uptime, c.deletions = 0, nil
	case draw < 980:
		c.writeCheckpoint()
	case draw < 992 && hasManualTrims:
		c.proposeTrim(drawElement(w.random, c.positions...))
	case draw < 992:
	case draw < 994:
		w.clockError = drawElement(w.random, 0, 0, 1000*time.Hour, -time.Hour)
	case draw < 998 && len(w.clusters) < 5:
		c.startSuccessor(c.isRehearsal || w.random.IntN(3) > 0, w.random.IntN(4) > 0)
	case c.isRehearsal:
		c.isRetired = true
		c.writeManifest()
	}
}

// requireShrinkage releases all rehearsals, and expects the remaining cluster to delete every object that it has trimmed.
func (w *trimWorld) requireShrinkage() {
	var production *trimCluster
	for _, c := range w.clusters {
		if c.isRetired = c.isRetired || c.isRehearsal; !c.isRetired {
			production = c
		}
		c.writeManifest()
	}
	production.commitWrite(event.StateWrite{Key: logstate.CursorPrefix + "reader"})
	production.delayedWrites = nil
	production.proposeTrim(production.machine.LogPosition())
	production.commitDelayedWrite()
	production.writeCheckpoint()
	for range 3 * simulatedGracePeriod / trimplan.TickInterval {
		w.advanceTime(false)
	}
	for range 2*len(w.objects) + 2 {
		production.advanceDeletion()
	}
	remaining := maps.Clone(w.objects)
	maps.DeleteFunc(remaining, func(object simulatedObject, _ bool) bool { return object.ownerID != production.id })
	if len(remaining) != 1 {
		w.t.Fatalf("cluster %s keeps %d objects, expected only the one with the trim's record", production.id, len(remaining))
	}
}

func TestTrimsKeepWhatEveryLiveClusterNeeds(t *testing.T) {
	for seed := range uint64(trimSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &trimWorld{
				t: t, random: segmenttest.NewRandom(seed), objects: map[simulatedObject]bool{},
				manifests: map[event.ClusterID]trimplan.Cluster{}, trimTimes: map[simulatedObject]time.Duration{},
			}
			first := &trimCluster{trimWorld: w, id: event.ClusterID{1}, machine: logstate.NewMachine(event.LogPosition{}), retentionBound: w.getWallTime()}
			w.clusters = append(w.clusters, first)
			first.appendEvent()
			first.uploadObject()
			first.writeManifest()
			for range trimStepCount {
				w.runRandomStep(seed%2 == 0)
				w.checkObjects()
			}
			w.requireShrinkage()
			w.checkObjects()
		})
	}
}
