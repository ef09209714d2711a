package cli

import (
	"errors"
	"os"
	"regexp"
	"runtime"
	"testing"
)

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
