package cli

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
)

func TestRuntimeDirectoryIsStableUniqueAndPrivate(t *testing.T) {
	root := t.TempDir()
	prepareDirectory := func(dataDirectory string) string {
		directory, err := prepareRuntimeDirectory(root, dataDirectory)
		if err != nil {
			t.Fatal(err)
		}
		return directory
	}
	first, repeated, other := prepareDirectory("/a/data"), prepareDirectory("/a/data"), prepareDirectory("/b/data")
	if first != repeated || first == other {
		t.Errorf("got %s, %s and %s; expected only the first two to be equal", first, repeated, other)
	}
	if err := os.Chmod(filepath.Dir(first), 0o777); err != nil {
		t.Fatal(err)
	}
	_, err := prepareRuntimeDirectory(root, "/a/data")
	requireErrorContains(t, err, "only user")
}

func TestParseCPUList(t *testing.T) {
	if set, err := parseCPUList("1-3,8"); err != nil || set.Count() != 4 || !set.IsSet(3) || !set.IsSet(8) {
		t.Errorf("parseCPUList(1-3,8) = %v, %v", set, err)
	}
	for _, list := range []string{"", "a", "3-1", "1,", "-1", "0-99999"} {
		if _, err := parseCPUList(list); err == nil {
			t.Errorf("parseCPUList(%q) succeeded, expected an error", list)
		}
	}
}

func TestPinningLowersGOMAXPROCSAtOnce(t *testing.T) {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	match := regexp.MustCompile(`Cpus_allowed_list:\s*((\d+)\S*)`).FindStringSubmatch(string(status))
	allowedCPUs, firstCPU := match[1], match[2]
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	err = pinProcess(firstCPU)
	threadCount := runtime.GOMAXPROCS(0)
	if err = errors.Join(err, pinProcess(allowedCPUs)); err != nil || threadCount != 1 {
		t.Errorf("GOMAXPROCS is %d and the error %v, expected 1 and no error", threadCount, err)
	}
}
