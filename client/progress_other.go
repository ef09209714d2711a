//go:build !linux

package client

import "github.com/quorlog/quorlog/internal/transport"

// getStreamProgress returns zeros, so only whole replies count as progress.
func getStreamProgress(*transport.Conn) streamProgress { return streamProgress{} }
