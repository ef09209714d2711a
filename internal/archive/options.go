package archive

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment"
)

// Options holds a voter's archive flags. The zero value turns archiving off.
type Options struct {
	objectstore.Config
	// WindowBytes is how much of the newest log stays on the disk, or 0 for the default.
	WindowBytes int64
	// Interval is the longest that a committed event waits for its upload, or 0 for the default.
	Interval time.Duration
	ScrubAge ScrubAge
	// ScrubBytesPerSecond is the mean rate at which the scrubber verifies whole objects, or 0 for the default.
	ScrubBytesPerSecond int64
	// CheckpointEventCount is the number of archived events that makes a checkpoint due, or 0 for the default.
	CheckpointEventCount uint64
}

// IsEnabled reports whether there is an archive.
func (o Options) IsEnabled() bool { return o.Location != "" }

// Validate returns an error that names the first invalid flag. It does not contact the archive.
func (o Options) Validate() error {
	switch {
	case o == Options{}:
		return nil
	case !o.IsEnabled():
		return errors.New("--local-window and the --archive-* flags need --archive; a voter without an archive keeps every event")
	case o.Interval != 0 && o.Interval < minInterval:
		return fmt.Errorf("--archive-interval is %s; use at least %s", o.Interval, minInterval)
	}
	_, err := objectstore.Open(o.Config)
	return err
}

// GetWindowBytes applies the default.
func (o Options) GetWindowBytes() int64 { return cmp.Or(o.WindowBytes, defaultWindowBytes) }

// GetSegmentBytes returns the segment size that suits the window.
func (o Options) GetSegmentBytes() int64 {
	return min(o.GetWindowBytes()/minWindowSegmentCount/blockBytes*blockBytes, segment.DefaultSegmentBytes)
}

func (o Options) getObjectBytes() int { return int(min(o.GetSegmentBytes(), maxObjectBytes)) }

func (o Options) getInterval() time.Duration { return cmp.Or(o.Interval, defaultInterval) }

// getManifestInterval is how often the leader writes the manifest, and each voter looks for a successor.
func (o Options) getManifestInterval() time.Duration {
	return min(max(o.getInterval(), minManifestInterval), maxManifestInterval)
}

func (o Options) getScrubBytesPerSecond() int64 {
	return cmp.Or(o.ScrubBytesPerSecond, defaultScrubBytesPerSecond)
}

func (o Options) getCheckpointEventCount() uint64 {
	return cmp.Or(o.CheckpointEventCount, defaultCheckpointEventCount)
}

// ListFlags returns the flags of `quorlog serve` that select these options.
func (o Options) ListFlags() []string {
	if !o.IsEnabled() {
		return nil
	}
	flags := []string{"--archive", o.Location, "--local-window", fmt.Sprint(o.GetWindowBytes()), "--archive-interval", o.getInterval().String()}
	if o.CredentialsFile != "" {
		flags = append(flags, "--archive-credentials", o.CredentialsFile)
	}
	if o.ScrubAge != ScrubAll {
		flags = append(flags, "--archive-scrub", o.ScrubAge.String())
	}
	if o.ScrubBytesPerSecond != 0 {
		flags = append(flags, "--archive-scrub-rate", fmt.Sprint(o.ScrubBytesPerSecond))
	}
	if o.CheckpointEventCount != 0 {
		flags = append(flags, "--archive-checkpoint-events", fmt.Sprint(o.CheckpointEventCount))
	}
	return flags
}
