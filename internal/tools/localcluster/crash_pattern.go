package localcluster

import "regexp"

// CrashPattern matches, in a member's log, the first lines of the Go runtime's reports and of
// net/http's report of a recovered panic.
var CrashPattern = regexp.MustCompile(`(?m)(^panic: |^fatal error: |^WARNING: DATA RACE|panic serving)(.*\n){0,12}`)
