package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// A manifest is two lines of text, so that an operator can read it:
//
//	Manifest as JSON | newline | XXH3 of that JSON, in 16 hexadecimal digits | newline
//
// A reader ignores unknown fields. A field that a reader must understand needs a higher version.
const (
	manifestVersion  = 1
	maxManifestBytes = 1 << 20
)

// Manifest states that a store is the archive of a cluster, and how far that archive reaches at least.
type Manifest struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
	// ParentID, ForkOffset and Purpose are those of the cluster's Lineage, and empty if it was created with an empty log.
	ParentID   string       `json:"parent_id,omitempty"`
	ForkOffset event.Offset `json:"fork_offset,omitempty"`
	Purpose    Purpose      `json:"purpose,omitempty"`
	// AwaitsSuccession is the result of Lineage.AwaitsSuccession. It is outdated if the parent's directory has this cluster's record.
	AwaitsSuccession bool `json:"awaits_succession,omitempty"`
	// OverriddenSuccessors are the clusters that `quorlog cluster resume` has named.
	OverriddenSuccessors []string           `json:"overridden_successors,omitempty"`
	Voters               []service.Endpoint `json:"voters"`
	// Checkpoint is the newest one that the writer knew of, or zero.
	Checkpoint CheckpointReference `json:"checkpoint,omitzero"`
	// LastObject is a lower bound of the archive's end, because a late writer may replace a newer manifest. It is zero before the first upload.
	LastObject ManifestObject `json:"last_object,omitzero"`
	// Expired is the last trimmed batch whose grace period has ended. This cluster needs no object that ends at or before it.
	// It is a lower bound too, and is written before those objects are deleted.
	Expired ManifestPosition `json:"expired,omitzero"`
	// CommitEndOffset is a lower bound of the end of the committed log. The events after LastObject were waiting for their upload.
	CommitEndOffset event.Offset `json:"commit_end_offset"`
	// Commit is the batch that CommitEndOffset ends with. It is zero in a manifest of v0.4.0.
	Commit ManifestCommit `json:"commit,omitzero"`
	// UpdateTime is by the writer's clock. A leader with a quorum writes the manifest every UpdateIntervalSeconds.
	UpdateTime            time.Time `json:"update_time"`
	UpdateIntervalSeconds float64   `json:"update_interval_seconds"`
}

// GetEndOffset returns the highest end of the log that m states.
func (m Manifest) GetEndOffset() event.Offset { return max(m.CommitEndOffset, m.LastObject.EndOffset) }

// ContradictsPosition reports whether the committed log that m states cannot contain position.
func (m Manifest) ContradictsPosition(position event.LogPosition) bool {
	return position.Index == m.Commit.Index && position.Checksum != m.Commit.Checksum ||
		position.Index < m.Commit.Index && position.EndOffset > m.CommitEndOffset
}

// ManifestObject names an object, and the last batch in it.
type ManifestObject struct {
	Key       string       `json:"key"`
	EndIndex  event.Index  `json:"end_index"`
	EndOffset event.Offset `json:"end_offset"`
	EndTime   time.Time    `json:"end_time"`
}

// ManifestCommit identifies a batch, and the whole log before it.
type ManifestCommit struct {
	Index    event.Index    `json:"index"`
	Checksum event.Checksum `json:"checksum,string"`
}

// ManifestPosition is the end of a batch.
type ManifestPosition struct {
	EndIndex  event.Index  `json:"end_index"`
	EndOffset event.Offset `json:"end_offset"`
}

// NewManifestObject returns the zero value for the zero Reference.
func NewManifestObject(object Reference) ManifestObject {
	if object.Number == 0 {
		return ManifestObject{}
	}
	return ManifestObject{Key: object.GetKey(), EndIndex: object.End.Index, EndOffset: object.End.EndOffset, EndTime: object.End.Timestamp.Time().UTC()}
}

func getManifestKey(clusterID event.ClusterID) string {
	return path.Join(clusterID.String(), "manifest")
}

func formatManifest(document []byte) []byte {
	return fmt.Appendf(nil, "%s\n%016x\n", document, xxh3.Hash(document))
}

func decodeManifest(contents []byte, clusterID event.ClusterID) (decoded Manifest, _ error) {
	document, _, _ := bytes.Cut(contents, []byte("\n"))
	if !bytes.Equal(contents, formatManifest(document)) {
		return Manifest{}, newDamageError(getManifestKey(clusterID), vfs.ErrCorrupt)
	}
	err := json.Unmarshal(document, &decoded)
	switch {
	case decoded.Version != manifestVersion:
		return Manifest{}, wire.NewFormatError("the version of %s is %d, expected %d", getManifestKey(clusterID), decoded.Version, manifestVersion)
	case err != nil:
		return Manifest{}, newDamageError(getManifestKey(clusterID), err)
	case decoded.ClusterID != clusterID.String():
		return Manifest{}, newDamageError(getManifestKey(clusterID), fmt.Errorf("it is the manifest of cluster %.32s", decoded.ClusterID))
	}
	return decoded, nil
}

// ReadManifest wraps ErrDamaged if the manifest is missing or damaged, and in the first case also objectstore.ErrMissing.
func (r *Reader) ReadManifest(ctx context.Context, clusterID event.ClusterID) (Manifest, error) {
	contents, err := r.readSmallObject(ctx, getManifestKey(clusterID), maxManifestBytes)
	if err != nil {
		return Manifest{}, err
	}
	return decodeManifest(contents, clusterID)
}

// readSmallObject returns up to maxBytes of an object of unknown size.
func (r *Reader) readSmallObject(ctx context.Context, key string, maxBytes int64) ([]byte, error) {
	results := make(chan []byte, 1)
	read := func(ctx context.Context) error {
		body, err := r.store.OpenRange(ctx, key, 0, maxBytes)
		if err != nil {
			return err
		}
		defer body.Close()
		contents, err := io.ReadAll(body)
		if err == nil {
			select {
			case results <- contents:
			default: // An attempt that had timed out has supplied it.
			}
		}
		return err
	}
	if err := runUntilDone(ctx, func() error { return r.runRead(key, func() error { return r.runWithTimeout(read) }) }); err != nil {
		return nil, err
	}
	return <-results, nil
}

// WriteManifest creates or replaces the manifest of w.ClusterID. It sets Version and ClusterID.
func (w Writer) WriteManifest(ctx context.Context, manifest Manifest) error {
	manifest.Version, manifest.ClusterID = manifestVersion, w.ClusterID.String()
	document, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	return w.putText(ctx, getManifestKey(w.ClusterID), string(formatManifest(document)))
}

func (w Writer) putText(ctx context.Context, key, text string) error {
	if err := w.store.PutObject(ctx, key, objectstore.NewTextContents(text)); err != nil {
		return newOutageError(w.store, err)
	}
	return nil
}

// CheckClusterStopped fails if the manifest of clusterID advances. It waits for up to one update interval, unless the manifest is
// older than that. A cluster without a manifest passes. The check guards against a wrong flag, and no promise depends on its clocks.
func (r *Reader) CheckClusterStopped(ctx context.Context, clusterID event.ClusterID) error {
	isRunning, err := r.watchManifest(ctx, clusterID)
	if isRunning {
		return NewRunningParentError(clusterID, fmt.Sprintf("it has just updated its manifest in %s", r.store))
	}
	return err
}

// watchManifest has the rules of CheckClusterStopped.
func (r *Reader) watchManifest(ctx context.Context, clusterID event.ClusterID) (isRunning bool, _ error) {
	first, err := r.ReadManifest(ctx, clusterID)
	if errors.Is(err, ErrDamaged) {
		return false, nil
	}
	period := min(time.Duration(first.UpdateIntervalSeconds*float64(time.Second)), maxManifestInterval) + manifestUpdateSlack
	deadline := time.Now().Add(min(period, period-time.Since(first.UpdateTime)))
	for current := first; err == nil; current, err = r.ReadManifest(ctx, clusterID) {
		if !current.UpdateTime.Equal(first.UpdateTime) {
			return true, nil
		}
		if !time.Now().Before(deadline) {
			return false, nil
		}
		select {
		case <-time.After(min(time.Until(deadline), minManifestInterval)):
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return false, err
}

// NewRunningParentError refuses PurposeSupersede, with the evidence that cluster parentID is running.
func NewRunningParentError(parentID event.ClusterID, evidence string) error {
	return fmt.Errorf("--supersede would make cluster %s refuse appends, and that cluster is running: %s. "+
		"Stop its voters first, or pass --rehearsal if this is a drill", parentID, evidence)
}
