// Package e2e tests quorlog as users run it: real processes, sockets and disks.
//
// The test binary is also the quorlog binary, so `go test -race` covers the members too.
package e2e
