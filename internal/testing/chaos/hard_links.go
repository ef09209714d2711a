package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/server/member"
)

// A voter keeps its own copy of one segment in retainedSegmentPeriod, so that the final
// verification reads files that it wrote.
const retainedSegmentPeriod = 8

// listSegmentPaths returns the segments in order, relative to dataDirectory.
func listSegmentPaths(dataDirectory string) []string {
	paths, _ := fs.Glob(os.DirFS(dataDirectory), voterstore.LogDirectoryName+"/*.seg") // Only a malformed pattern is an error.
	return paths
}

// linkDataDirectory hard-links a voter's log and index, but copies the last segment, which grows.
// To another file system it copies every file. It omits the state files, which name their voter.
func linkDataDirectory(source, destination string) error {
	segments := listSegmentPaths(source)
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		sourcePath, destinationPath := filepath.Join(source, path), filepath.Join(destination, path)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(destinationPath, 0o700)
		case !strings.Contains(path, "/"):
			return nil
		case path != segments[len(segments)-1]:
			if err := os.Link(sourcePath, destinationPath); !errors.Is(err, syscall.EXDEV) {
				return err
			}
		}
		content, err := os.ReadFile(sourcePath)
		return errors.Join(err, os.WriteFile(destinationPath, content, 0o600))
	})
}

// linkSealedSegments replaces destination's sealed segments, from the one at index on, with hard
// links to those of source. It returns the index at which to continue.
func linkSealedSegments(source, destination string, index int) (int, error) {
	sourcePaths, paths := listSegmentPaths(source), listSegmentPaths(destination)
	// A segment's name has the chained checksum of the log before it, so equal successors prove equal batches.
	for ; index+1 < min(len(sourcePaths), len(paths)) && paths[index+1] == sourcePaths[index+1]; index++ {
		if index%retainedSegmentPeriod == 0 {
			continue
		}
		temporaryPath := destination + ".link"
		if err := os.Link(filepath.Join(source, paths[index]), temporaryPath); err != nil {
			return index, err
		}
		// Rename leaves temporaryPath in place if both names are links to one file already.
		if err := errors.Join(os.Rename(temporaryPath, filepath.Join(destination, paths[index])), os.RemoveAll(temporaryPath)); err != nil {
			return index, err
		}
	}
	return index, nil
}

// shareSegmentsDuring runs a step while the five logs take little more space than one.
func shareSegmentsDuring(inner step) step {
	return func(r *run) error {
		defer member.StartComponent(func(ctx context.Context) {
			source, nextIndexes := r.cluster.GetMember(sortedVoterNames[0]).DataDirectory, map[string]int{}
			for ; ctx.Err() == nil; notify.Sleep(ctx, 250*time.Millisecond) {
				for _, name := range sortedVoterNames[1:] {
					var err error
					if nextIndexes[name], err = linkSealedSegments(source, r.cluster.GetMember(name).DataDirectory, nextIndexes[name]); err != nil {
						r.abort(fmt.Errorf("hard-link the segments of %s: %w", name, err))
					}
				}
			}
		})()
		return inner(r)
	}
}
