package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

var errFileRewritten = errors.New("the file was truncated or rewritten while it was being read; run again when it is complete")

// fileReader reads a regular file that another process may be changing. It returns io.EOF only at
// the end of a line or of a finished file, and fails instead of joining old content with new.
type fileReader struct {
	file *os.File
	// isWhole is true if only a finished file may end the input.
	isWhole       bool
	writerTimeout time.Duration
	// pause separates two reads at the end of the file.
	pause func()
	// lastBytes precede position.
	lastBytes []byte
	position  int64
	// isLastLine is true once the end of the file was reached. The input then ends with the
	// current line, so that the command terminates while the file grows.
	isLastLine bool
}

// guardFileInput returns input itself unless it is a regular file. Those in /proc have size 0, and
// other content at each read.
func guardFileInput(input io.Reader, isWhole bool) io.Reader {
	file, mode := inspectFile(input)
	if !mode.IsRegular() {
		return input
	}
	position, seekErr := file.Seek(0, io.SeekCurrent)
	if info, err := file.Stat(); err != nil || seekErr != nil || info.Size() == 0 && !isLeaseRefused(file) {
		return input
	}
	pause := func() { time.Sleep(filePollInterval) }
	return &fileReader{file: file, isWhole: isWhole, writerTimeout: fileWriterTimeout, pause: pause, position: position}
}

func (r *fileReader) Read(buffer []byte) (int, error) {
	for startTime := time.Now(); ; r.pause() {
		isLineComplete := !r.isWhole && (len(r.lastBytes) == 0 || bytes.HasSuffix(r.lastBytes, []byte("\n")))
		if r.isLastLine && isLineComplete {
			return 0, io.EOF
		}
		// The writer could add its last bytes and close between a read and a later check.
		isFinished := r.isLastLine && r.isFileFinished(time.Since(startTime))
		count, err := r.readUnchanged(buffer)
		if !errors.Is(err, io.EOF) || isLineComplete || isFinished {
			return count, err
		}
		if r.isLastLine = true; time.Since(startTime) > r.writerTimeout && isLeaseRefused(r.file) {
			return 0, fmt.Errorf("the input may be incomplete: another process has the file open for writing, and has added nothing in %s; "+
				"run again when it has closed the file or, without --whole, has ended the last line", r.writerTimeout)
		}
	}
}

func (r *fileReader) readUnchanged(buffer []byte) (int, error) {
	count, readErr := r.file.Read(buffer)
	current := make([]byte, len(r.lastBytes))
	switch _, err := r.file.ReadAt(current, r.position-int64(len(current))); {
	case errors.Is(err, io.EOF) || err == nil && !bytes.Equal(current, r.lastBytes):
		return 0, errFileRewritten
	case err != nil:
		return 0, err
	}
	if newline := bytes.IndexByte(buffer[:count], '\n'); newline >= 0 && r.isLastLine && !r.isWhole {
		count = newline + 1
	}
	if count > 0 {
		r.position += int64(count)
		r.lastBytes = append(r.lastBytes[:0], buffer[max(count-comparedBytes, 0):count]...)
	}
	return count, readErr
}

// isFileFinished takes the time for which the file has not grown in this process's view.
func (r *fileReader) isFileFinished(unchangedTime time.Duration) bool {
	if info, err := r.file.Stat(); err == nil {
		unchangedTime = max(unchangedTime, time.Since(info.ModTime()))
	}
	switch err := probeReadLease(r.file); {
	case err == nil:
		return r.isWhole || unchangedTime >= fileQuietPeriod
	case errors.Is(err, unix.EAGAIN):
		return false
	}
	return unchangedTime >= r.writerTimeout
}

func isLeaseRefused(file *os.File) bool { return errors.Is(probeReadLease(file), unix.EAGAIN) }

// probeReadLease returns nil if no process has file open for writing, and unix.EAGAIN if one has.
// Any other error means unknown, as for another user's file.
func probeReadLease(file *os.File) error {
	// A writable standard input would count as a writer itself.
	if flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0); err != nil || flags&unix.O_ACCMODE != unix.O_RDONLY {
		return errors.ErrUnsupported
	}
	// NFS and SMB refuse every lease for which the server has granted no delegation.
	var filesystem unix.Statfs_t
	if err := unix.Fstatfs(int(file.Fd()), &filesystem); err != nil || isNetworkFilesystem(uint32(filesystem.Type)) {
		return errors.ErrUnsupported
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return err
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return err
}

func isNetworkFilesystem(magic uint32) bool {
	return magic == unix.NFS_SUPER_MAGIC || magic == unix.CIFS_SUPER_MAGIC || magic == unix.SMB2_SUPER_MAGIC
}
