// Package backup copies a directory together with a manifest, which proves that a later copy has every byte.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// The manifest is the last file of a backup, and two lines of text:
//
//	Manifest as JSON | newline | SHA-256 of that JSON, in hexadecimal | newline
const (
	ManifestFileName = "backup-manifest"
	manifestVersion  = 1
)

// Manifest lists the files of a backup.
type Manifest struct {
	Version int      `json:"version"`
	Log     LogFacts `json:"log"`
	Files   []File   `json:"files"`
}

// LogFacts is what was known about the log in the directory that was backed up. A backup is never better than its source.
type LogFacts struct {
	// LastIndex is the last stored batch. ExpectedIndex is the last one of which the directory knew.
	LastIndex     event.Index `json:"last_index"`
	ExpectedIndex event.Index `json:"expected_index"`
	// DamagedTailBytes is segment.Salvager.DamagedTailBytes.
	DamagedTailBytes int64 `json:"damaged_tail_bytes,omitempty"`
	// IncompleteReason, unless empty, says why the log lacks an unknown number of batches, and UnprovenReason why it may.
	IncompleteReason string `json:"incomplete_reason,omitempty"`
	UnprovenReason   string `json:"unproven_reason,omitempty"`
	// InheritedDamage, unless empty, is the first damage of the backup from which this one was made.
	InheritedDamage string `json:"inherited_damage,omitempty"`
}

// File describes one regular file.
type File struct {
	// Path is relative, with forward slashes.
	Path   string `json:"path"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	// UnreadableBytes gave I/O errors in the source, and are zeros in the backup.
	UnreadableBytes int64 `json:"unreadable_bytes,omitempty"`
}

func formatManifest(document []byte) []byte {
	return fmt.Appendf(nil, "%s\n%x\n", document, sha256.Sum256(document))
}

// ReadManifest wraps fs.ErrNotExist if directory has no manifest, and vfs.ErrCorrupt if that is damaged.
func ReadManifest(directory string) (decoded Manifest, _ error) {
	contents, err := os.ReadFile(filepath.Join(directory, ManifestFileName))
	if err != nil && !errors.Is(err, syscall.EIO) {
		return Manifest{}, err
	}
	document, _, _ := bytes.Cut(contents, []byte("\n"))
	if !bytes.Equal(contents, formatManifest(document)) {
		return Manifest{}, fmt.Errorf("%s: %w", ManifestFileName, vfs.ErrCorrupt)
	}
	if err = json.Unmarshal(document, &decoded); decoded.Version != manifestVersion {
		return Manifest{}, wire.NewFormatError("the version of %s is %d, expected %d", ManifestFileName, decoded.Version, manifestVersion)
	}
	return decoded, err
}

// RemoveManifest durably removes the manifest of a directory that is about to change.
func RemoveManifest(directory string) error {
	if err := os.Remove(filepath.Join(directory, ManifestFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return vfs.OS.SyncDirectory(directory)
}

// Mismatch is a difference between a directory and its manifest.
type Mismatch struct{ Path, Detail string }

// ListMismatches reads every file of directory.
func (m Manifest) ListMismatches(ctx context.Context, directory string) (mismatches []Mismatch, _ error) {
	actual, err := copyFiles(ctx, directory, discardingSink{})
	if err != nil {
		return nil, err
	}
	remaining := map[string]File{}
	for _, file := range actual {
		remaining[file.Path] = file
	}
	for _, expected := range m.Files {
		file, exists := remaining[expected.Path]
		delete(remaining, expected.Path)
		switch {
		case !exists:
			mismatches = append(mismatches, Mismatch{expected.Path, "the backup's manifest lists the file, and it is missing"})
		case file.Size != expected.Size:
			mismatches = append(mismatches, Mismatch{expected.Path, fmt.Sprintf("the file has %d bytes, and %d in the backup's manifest", file.Size, expected.Size)})
		case file.SHA256 != expected.SHA256:
			mismatches = append(mismatches, Mismatch{expected.Path, "the file differs from its checksum in the backup's manifest"})
		}
	}
	for _, file := range actual {
		if _, isUnlisted := remaining[file.Path]; isUnlisted {
			mismatches = append(mismatches, Mismatch{file.Path, "the backup's manifest does not list the file"})
		}
	}
	return mismatches, nil
}

// copyFiles passes everything below directory to output, except the manifest and omittedNames at its top level. It follows symbolic links.
func copyFiles(ctx context.Context, directory string, output Sink, omittedNames ...string) (files []File, _ error) {
	var walk func(relativePath string) error
	walk = func(relativePath string) error {
		names, err := vfs.OS.List(filepath.Join(directory, relativePath))
		for i := 0; err == nil && i < len(names); i++ {
			child := path.Join(relativePath, names[i])
			// The root of a file system has lost+found, and only root may read it.
			if names[i] == "lost+found" || child == ManifestFileName || slices.Contains(omittedNames, child) {
				continue
			}
			var info fs.FileInfo
			switch info, err = os.Stat(filepath.Join(directory, child)); {
			case err != nil:
			case info.IsDir():
				if err = output.addDirectory(child); err == nil {
					err = walk(child)
				}
			case info.Mode().IsRegular():
				file := File{Path: child, Size: info.Size()}
				err = output.addFile(child, file.Size, func(destination io.Writer) error { return file.copyContents(ctx, directory, destination) })
				files = append(files, file)
			}
		}
		return err
	}
	err := walk("")
	return files, err
}

// copyContents sets SHA256 and UnreadableBytes.
func (f *File) copyContents(ctx context.Context, directory string, destination io.Writer) error {
	source, err := os.Open(filepath.Join(directory, f.Path))
	if err != nil {
		return err
	}
	defer source.Close()
	hash, buffer := sha256.New(), make([]byte, min(f.Size, copyStepBytes))
	for offset := int64(0); offset < f.Size; offset += copyStepBytes {
		step := buffer[:min(f.Size-offset, copyStepBytes)]
		unreadableBytes, err := readAroundErrors(source, step, offset)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("read %s: %w", source.Name(), err)
		}
		f.UnreadableBytes += unreadableBytes
		if _, err := io.MultiWriter(destination, hash).Write(step); err != nil {
			return err
		}
	}
	f.SHA256 = fmt.Sprintf("%x", hash.Sum(nil))
	return nil
}

// copyStepBytes bounds the memory of a copy.
const copyStepBytes = 1 << 20

// readAroundErrors fills buffer from offset, with zeros for the blocks that give an I/O error.
func readAroundErrors(source io.ReaderAt, buffer []byte, offset int64) (unreadableBytes int64, _ error) {
	if _, err := source.ReadAt(buffer, offset); !errors.Is(err, syscall.EIO) {
		return 0, err
	}
	for block := range slices.Chunk(buffer, vfs.BlockBytes) {
		if _, err := source.ReadAt(block, offset); errors.Is(err, syscall.EIO) {
			clear(block)
			unreadableBytes += int64(len(block))
		} else if err != nil {
			return 0, err
		}
		offset += int64(len(block))
	}
	return unreadableBytes, nil
}
