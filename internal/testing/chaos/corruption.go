package chaos

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// corruption is a range of a segment file that was overwritten.
type corruption struct {
	path     string
	position int64
	garbage  []byte
}

// corruptSegment overwrites eight bytes in the written part of a random segment file. It
// returns no corruption if there is no such part.
func corruptSegment(dataDirectory string, random *rand.Rand) ([]corruption, error) {
	names, err := fs.Glob(os.DirFS(dataDirectory), "*/*")
	names = filterNames(names, func(name string) bool { return filepath.Ext(name) == ".seg" || filepath.Ext(name) == ".cache" })
	if len(names) == 0 {
		return nil, err
	}
	path := filepath.Join(dataDirectory, names[random.IntN(len(names))])
	garbage := binary.LittleEndian.AppendUint64(nil, random.Uint64())
	content, err := os.ReadFile(path)
	// The preallocated remainder of a segment is zero.
	positionCount := len(bytes.TrimRight(content, "\x00")) - len(garbage)
	if err != nil || positionCount <= 0 {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	position := random.Int64N(int64(positionCount))
	_, err = file.WriteAt(garbage, position)
	return []corruption{{path, position, garbage}}, errors.Join(err, file.Close())
}

func (c corruption) isPresent() bool {
	file, err := os.Open(c.path)
	if err != nil {
		return false
	}
	defer file.Close()
	current := make([]byte, len(c.garbage))
	_, err = file.ReadAt(current, c.position)
	return err == nil && bytes.Equal(current, c.garbage)
}
