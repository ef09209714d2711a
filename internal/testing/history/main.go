// Command history writes the archive of a generated log, from which `quorlog restore` builds a cluster with a long history.
// It prints the flags for that command. See docs/archived-index.md.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/google/uuid"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

const (
	appendsPerBatch  = 1000
	batchesPerObject = 500
)

var (
	location   = flag.String("archive", "", "an existing, empty directory")
	idCount    = flag.Uint64("ids", 0, "request IDs that only the index has, in 22 bytes each; their events cannot be read")
	eventCount = flag.Uint64("events", appendsPerBatch, "one-byte events that follow those, in 70 bytes each")
)

// generator has the log so far.
type generator struct {
	writer  archive.Writer
	catalog archive.Catalog
	machine *logstate.Machine
}

func main() {
	flag.Parse()
	store, err := objectstore.Open(objectstore.Config{Location: *location})
	if err != nil {
		log.Fatal(err)
	}
	start := event.LogPosition{Index: event.Index((*idCount + appendsPerBatch - 1) / appendsPerBatch), EndOffset: event.Offset(*idCount)}
	g := generator{
		writer:  archive.Writer{Reader: archive.NewReader(store, time.Minute), ClusterID: event.ClusterID{1}, VoterNames: []string{"generator"}},
		catalog: archive.NewEmptyCatalog(start), machine: logstate.NewMachine(start),
	}
	if err := g.writeArchive(context.Background()); err != nil {
		log.Fatal(err)
	}
	fmt.Println("--cluster-id", g.writer.ClusterID, "--end-offset", g.machine.LogPosition().EndOffset, "--rehearsal")
}

func (g *generator) writeArchive(ctx context.Context) error {
	if err := g.writer.RegisterVoter(ctx, "generator"); err != nil {
		return err
	}
	checkpoint, err := g.writer.AddCheckpoint(ctx, g.machine, func(indexWriter dedup.ArchiveWriter) (dedup.ArchivedIndex, error) {
		index, err := indexWriter.WriteRandomRuns(ctx, g.machine.LogPosition())
		extension := index.StartExtension(dedup.SipHash)
		for err == nil && uint64(extension.CountEntries()) < *eventCount {
			err = g.addObject(ctx, extension)
		}
		if err != nil {
			return index, err
		}
		return indexWriter.WriteExtension(ctx, extension)
	})
	if err != nil {
		return err
	}
	return g.writer.WriteManifest(ctx, archive.Manifest{LastObject: archive.NewManifestObject(g.catalog.GetLast()), Checkpoint: checkpoint.GetReference()})
}

func (g *generator) addObject(ctx context.Context, extension *dedup.Extension) (err error) {
	var batches []event.Batch
	for len(batches) < batchesPerObject && uint64(extension.CountEntries()) < *eventCount {
		previous, timestamp := g.machine.LogPosition(), event.Timestamp(time.Now().UnixNano())
		draft := event.UnencodedBatch{Term: 1, CommitIndex: previous.Index, Timestamp: timestamp, FeatureLevel: wire.FeatureLevel4}
		batch := draft.Encode(event.CodecNone).AttachTo(previous)
		if g.machine.FeatureLevel() == wire.FeatureLevel4 {
			appends := make([]event.Append, appendsPerBatch)
			for i := range appends {
				if appends[i], err = event.NewAppend(uuid.NewString(), "", event.Event{Data: []byte{0}}); err != nil {
					return err
				}
			}
			batch = event.BuildBatch(previous, 1, previous.Index, timestamp, appends)
		}
		if err := cmp.Or(g.machine.Apply(batch), extension.AddBatch(batch)); err != nil {
			return err
		}
		batches = append(batches, batch)
	}
	g.catalog, err = g.writer.AddObject(ctx, g.catalog, batches)
	return err
}
