package objectstore

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func writeCredentials(t *testing.T, contents string) string {
	path := filepath.Join(t.TempDir(), "credentials")
	RequireNoError(t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

func TestOpenExplainsMistakesWithoutQuotingSecrets(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	const valid = "s3://bucket/prefix?endpoint=http://127.0.0.1:1"
	for expected, config := range map[string]Config{
		"--archive is empty":            {},
		"--archive has credentials":     {Location: "s3://id:hunter2/x@bucket"},
		"--archive is not valid":        {Location: "gs://bucket"},
		"needs an endpoint":             {Location: "s3://bucket"},
		`unknown parameter "secret"`:    {Location: valid + "&secret=hunter2"},
		"set AWS_ACCESS_KEY_ID":         {Location: valid},
		"needs the lines [default]":     {Location: valid, CredentialsFile: writeCredentials(t, "hunter2\n")},
		"does not apply to a directory": {Location: "archive", CredentialsFile: "credentials"},
	} {
		if _, err := Open(config); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("Open(%+v) returned %v, expected %q", config, err, expected)
		}
	}
}

func TestCredentialsFileMayComeFromWindows(t *testing.T) {
	keys, err := keyProvider{writeCredentials(t, "\ufeff[default]\r\n\r\naws_access_key_id = id\r\naws_secret_access_key=a#b;c/+=\r\n")}.Retrieve()
	if err != nil || keys.AccessKeyID != "id" || keys.SecretAccessKey != "a#b;c/+=" {
		t.Errorf("Retrieve returned %+v and %v", keys, err)
	}
}

func TestDirectoryShowsOnlyCompleteObjects(t *testing.T) {
	root := filepath.Join(t.TempDir(), "archive")
	store, err := Open(Config{Location: root})
	RequireNoError(t, err)
	if _, err := store.OpenRange(t.Context(), "a/1", 0, 1); err == nil || errors.Is(err, ErrMissing) || store.PutObject(t.Context(), "a/1", NewTextContents("x")) == nil {
		t.Fatalf("a missing root is not an outage: %v", err)
	}
	RequireNoError(t, errors.Join(os.Mkdir(root, 0o700), store.PutObject(t.Context(), "a/1", NewTextContents("hello"))))
	interrupted := NewTextContents("hello")
	interrupted.LimitRate = func(source io.Reader) io.Reader { return io.LimitReader(source, 4) }
	if store.PutObject(t.Context(), "a/2", interrupted) == nil {
		t.Error("an interrupted write succeeded")
	}
	var keys []string
	RequireNoError(t, store.ListKeys(t.Context(), "", func(key string) { keys = append(keys, key) }))
	body, err := store.OpenRange(t.Context(), "a/1", 1, 3)
	RequireNoError(t, err)
	defer body.Close()
	if contents, err := io.ReadAll(body); err != nil || string(contents) != "ell" || !slices.Equal(keys, []string{"a/1"}) {
		t.Errorf("read %q with error %v, and listed %q", contents, err, keys)
	}
}

func TestDirectoryListingFollowsSymbolicLinks(t *testing.T) {
	root, moved := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	store, err := Open(Config{Location: root})
	RequireNoError(t, err)
	RequireNoError(t, errors.Join(store.PutObject(t.Context(), "a/b/1", NewTextContents("x")), store.PutObject(t.Context(), "c/2", NewTextContents("x"))))
	RequireNoError(t, errors.Join(os.Rename(filepath.Join(root, "a"), moved), os.Symlink(moved, filepath.Join(root, "a"))))
	var keys []string
	if err := store.ListKeys(t.Context(), "", func(key string) { keys = append(keys, key) }); err != nil || !slices.Equal(keys, []string{"a/b/1", "c/2"}) {
		t.Errorf("listed %q with error %v, expected both objects", keys, err)
	}
	RequireNoError(t, os.RemoveAll(moved))
	if store.ListKeys(t.Context(), "", func(string) {}) == nil {
		t.Error("a listing succeeded although the target of a link is missing")
	}
}

func TestDirectoryListingFailsIfItIsInterrupted(t *testing.T) {
	for name, test := range map[string]struct {
		movedPath, directory string
		isRecreated          bool
	}{
		"unmounted before a subdirectory":       {isRecreated: true},
		"unmounted after the last subdirectory": {directory: "a", isRecreated: true},
		"subdirectory disappears":               {movedPath: "b"},
	} {
		root := t.TempDir()
		store, err := Open(Config{Location: root})
		RequireNoError(t, err)
		RequireNoError(t, errors.Join(store.PutObject(t.Context(), "a/1", NewTextContents("x")), store.PutObject(t.Context(), "b/2", NewTextContents("x"))))
		RequireNoError(t, store.ListKeys(t.Context(), "absent/directory", func(key string) { t.Errorf("listed %s in an absent directory", key) }))
		err = store.ListKeys(t.Context(), test.directory, func(string) {
			RequireNoError(t, os.Rename(filepath.Join(root, test.movedPath), filepath.Join(t.TempDir(), "moved")))
			if test.isRecreated {
				RequireNoError(t, os.Mkdir(root, 0o700))
			}
		})
		if err == nil {
			t.Errorf("%s: ListKeys succeeded", name)
		}
	}
}
