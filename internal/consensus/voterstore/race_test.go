//go:build race

package voterstore

import (
	"flag"
	"strconv"
	"testing"
)

// TestMain runs a tenth of the random cases under the race detector, which makes each much
// slower. An explicit -rapid.checks overrides this.
func TestMain(m *testing.M) {
	checks := flag.Lookup("rapid.checks").Value
	if err := checks.Set(strconv.Itoa(max(checks.(flag.Getter).Get().(int)/10, 1))); err != nil {
		panic(err)
	}
	m.Run()
}
