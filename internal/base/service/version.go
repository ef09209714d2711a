package service

import (
	"runtime/debug"
	"sync"
)

// GetVersion returns the version of this binary, which the Go toolchain derives from the commit.
var GetVersion = sync.OnceValue(func() string {
	build, _ := debug.ReadBuildInfo() // Every module build has it.
	return build.Main.Version
})
