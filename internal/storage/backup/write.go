package backup

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Sink receives a backup. Paths are relative, and a directory precedes its contents.
type Sink interface {
	addDirectory(path string) error
	// addFile calls write once, which writes exactly size bytes.
	addFile(path string, size int64, write func(io.Writer) error) error
	finish() error
}

// Write copies directory to output, and then adds the manifest. The caller holds the directory's lock.
func Write(ctx context.Context, directory string, facts LogFacts, output Sink) (Manifest, error) {
	files, err := copyFiles(ctx, directory, output)
	if err != nil {
		return Manifest{}, err
	}
	manifest := Manifest{Version: manifestVersion, Log: facts, Files: files}
	return manifest, manifest.writeTo(output)
}

// AddManifest makes directory its own backup. The manifest does not list omittedNames, which the caller then removes.
func AddManifest(ctx context.Context, directory string, facts LogFacts, omittedNames ...string) error {
	files, err := copyFiles(ctx, directory, discardingSink{}, omittedNames...)
	if err != nil {
		return err
	}
	return Manifest{Version: manifestVersion, Log: facts, Files: files}.writeTo(directorySink(directory))
}

func (m Manifest) writeTo(output Sink) error {
	document, err := json.Marshal(m)
	if err != nil {
		return err
	}
	contents := formatManifest(document)
	if err := output.addFile(ManifestFileName, int64(len(contents)), func(destination io.Writer) error {
		_, err := destination.Write(contents)
		return err
	}); err != nil {
		return err
	}
	return output.finish()
}

type discardingSink struct{}

func (discardingSink) addDirectory(string) error { return nil }
func (discardingSink) finish() error             { return nil }

func (discardingSink) addFile(_ string, _ int64, write func(io.Writer) error) error {
	return write(io.Discard)
}

// directorySink makes each file durable before the next, so that no manifest precedes its files.
type directorySink string

// NewDirectorySink creates directory, which must be empty if it exists.
func NewDirectorySink(directory string) (Sink, error) {
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return nil, err
	}
	names, err := vfs.OS.List(directory)
	if slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" }) {
		return nil, fmt.Errorf("%s is not empty; name a new or empty directory", directory)
	}
	return directorySink(directory), err
}

func (d directorySink) addDirectory(path string) error {
	return vfs.OS.MkdirAll(filepath.Join(string(d), path))
}

func (d directorySink) addFile(path string, _ int64, write func(io.Writer) error) error {
	path = filepath.Join(string(d), path)
	file, err := vfs.OS.Create(path)
	if err != nil {
		return err
	}
	if err = write(io.NewOffsetWriter(file, 0)); err == nil {
		err = vfs.SyncAndDropCache(file)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

func (directorySink) finish() error { return nil }

type tarSink struct {
	writer    *tar.Writer
	startTime time.Time
}

// NewTarSink writes a tar stream to output.
func NewTarSink(output io.Writer) Sink {
	return tarSink{writer: tar.NewWriter(output), startTime: time.Now().Truncate(time.Second)}
}

func (t tarSink) addDirectory(path string) error {
	return t.writer.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: path + "/", Mode: 0o700, ModTime: t.startTime})
}

func (t tarSink) addFile(path string, size int64, write func(io.Writer) error) error {
	if err := t.writer.WriteHeader(&tar.Header{Typeflag: tar.TypeReg, Name: path, Size: size, Mode: 0o600, ModTime: t.startTime}); err != nil {
		return err
	}
	return write(t.writer)
}

func (t tarSink) finish() error { return t.writer.Close() }
