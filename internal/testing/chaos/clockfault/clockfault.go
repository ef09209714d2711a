// Package clockfault steps the wall clock of one unmodified child process. Time namespaces cannot
// do that, and a Go program loads no library that could. So it redirects clock_gettime in the
// process's private copy of the vDSO, which lasts until the next exec.
package clockfault

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// IsSupported reports whether SetOffset has machine code for this architecture.
const IsSupported = runtime.GOARCH == "amd64"

// ErrThreadAtEntry means that a thread stopped inside the instructions that SetOffset would
// replace. The caller should resume the process, and try again.
var ErrThreadAtEntry = errors.New("a thread is stopped at the entry of clock_gettime")

const (
	jumpBytes = 5
	// stubBytes at the end of the vDSO's last page hold the replacement function.
	stubBytes = 32
)

// SetOffset makes CLOCK_REALTIME of process pid differ from the machine's by the whole seconds
// of offset. All threads of the process must be stopped.
func SetOffset(pid int, offset time.Duration) error {
	if !IsSupported {
		return fmt.Errorf("clock steps need amd64, not %s", runtime.GOARCH)
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	entry, stub, err := findAddresses(pid, memory)
	if err != nil {
		return fmt.Errorf("read the vDSO of process %d: %w", pid, err)
	}
	if err := checkThreads(pid, entry); err != nil {
		return err
	}
	if _, err := memory.WriteAt(assembleStub(offset), stub); err != nil {
		return err
	}
	const jumpOpcode = 0xe9
	_, err = memory.WriteAt(binary.LittleEndian.AppendUint32([]byte{jumpOpcode}, uint32(stub-entry-jumpBytes)), entry)
	return err
}

// assembleStub returns clock_gettime(id, result). Its instruction boundaries do not depend on
// offset, so it can be replaced while a thread is stopped inside it.
func assembleStub(offset time.Duration) []byte {
	return slices.Concat(
		[]byte{0x48, 0xba}, binary.LittleEndian.AppendUint64(nil, uint64(offset/time.Second)), // mov rdx, seconds
		[]byte{0xb8}, binary.LittleEndian.AppendUint32(nil, unix.SYS_CLOCK_GETTIME), // mov eax, SYS_clock_gettime
		[]byte{0x0f, 0x05},       // syscall
		[]byte{0x85, 0xff},       // test edi, edi; CLOCK_REALTIME is 0
		[]byte{0x75, 0x03},       // jnz to ret
		[]byte{0x48, 0x01, 0x16}, // add [rsi], rdx
		[]byte{0xc3},             // ret
	)
}

// findAddresses returns the address of clock_gettime, and that of the padding after the vDSO's ELF image.
func findAddresses(pid int, memory *os.File) (entry, stub int64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	mappings, err := process.ProcMaps()
	index := slices.IndexFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Pathname == "[vdso]" })
	if index < 0 {
		return 0, 0, errors.Join(errors.New("it is not mapped"), err)
	}
	start, end := int64(mappings[index].StartAddr), int64(mappings[index].EndAddr)
	image := make([]byte, end-start)
	if _, err := memory.ReadAt(image, start); err != nil {
		return 0, 0, err
	}
	if padding := image[len(image)-stubBytes:]; !bytes.Equal(padding, make([]byte, stubBytes)) && !bytes.HasPrefix(padding, assembleStub(0)[:2]) {
		return 0, 0, fmt.Errorf("its last %d bytes are in use", stubBytes)
	}
	file, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return 0, 0, err
	}
	symbols, err := file.DynamicSymbols()
	if index = slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "__vdso_clock_gettime" }); index < 0 {
		return 0, 0, errors.Join(errors.New("it has no clock_gettime"), err)
	}
	return start + int64(symbols[index].Value), end - stubBytes, nil
}

func checkThreads(pid int, entry int64) error {
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		// The last field is the program counter.
		state, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/syscall", pid, thread.PID))
		if err != nil {
			return err
		}
		line := strings.TrimSpace(string(state))
		address, err := strconv.ParseInt(line[strings.LastIndex(line, " ")+1:], 0, 64)
		if err != nil {
			return fmt.Errorf("thread %d is not stopped: %w", thread.PID, err)
		}
		if address > entry && address < entry+jumpBytes {
			return ErrThreadAtEntry
		}
	}
	return err
}
