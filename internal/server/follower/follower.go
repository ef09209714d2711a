// Package follower runs the role that serves readers: it tails the committed log from other
// members, and keeps a size-limited cache of it and an index of its keys on disk.
package follower

import (
	"context"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/read/feed"
	"github.com/quorlog/quorlog/internal/read/keyindex"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Run serves until ctx ends. It fails if the data directory is in use, or if the cache in it
// cannot be opened.
func Run(ctx context.Context, config member.Config) error {
	host, err := member.Open(config)
	if err != nil {
		return err
	}
	defer host.Close()
	if err := vfs.OS.MkdirAll(config.DataDirectory); err != nil {
		return fmt.Errorf("create --data-dir: %w", err)
	}
	lock, err := vfs.OS.Lock(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()

	store := &cacheStore{
		fileSystem: vfs.OS, directory: filepath.Join(config.DataDirectory, segment.CacheDirectoryName),
		maxBytes: config.CacheBytes, budget: writeBudget{bytesPerSecond: config.CacheBytesPerSecond}, logger: config.Logger,
	}
	log := host.NewFeed(store, event.LogPosition{})
	defer member.StartComponent(log.Run)()
	role := member.Role{
		Reader: log, KeyIndex: keyindex.NewClient(log), GetStatus: func() service.Status { return getStatus(host, log) },
		Handlers: transport.Handlers{transport.ChannelFeed: log.ServeFeed, transport.ChannelFetch: log.ServeFetches},
	}
	if !config.OmitsKeyIndex {
		defer member.StartComponent(addKeyIndex(&role, host, log).Run)()
	}
	serving, stopServing := host.DrainAfter(ctx)
	defer stopServing()
	group, ctx := errgroup.WithContext(serving)
	group.Go(func() error { return store.maintainCache(ctx, log, host.Identity) })
	group.Go(func() error { return host.Serve(ctx, role) })
	return group.Wait()
}

// addKeyIndex gives role an index of its own, which the caller must run.
func addKeyIndex(role *member.Role, host *member.Host, log *feed.Log) *keyindex.Index {
	index := keyindex.New(keyindex.Config{
		Log: log, FS: host.NewFileSystem(), Directory: filepath.Join(host.Config.DataDirectory, keyindex.DirectoryName),
		MaxBytes: host.Config.KeyIndexBytes, Scheduler: host.Scheduler, Logger: host.Config.Logger,
	})
	role.KeyIndex, role.Handlers[transport.ChannelKeyIndex] = index, index.ServeConn
	role.GetStatus = func() service.Status {
		status := getStatus(host, log)
		indexStatus, warnings := index.GetStatus()
		status.KeyIndex, status.Warnings = indexStatus, append(status.Warnings, warnings...)
		return status
	}
	return index
}

func getStatus(host *member.Host, log *feed.Log) service.Status {
	status := host.GetBaseStatus()
	status.EndOffset = log.LogPosition().EndOffset
	if !log.IsReady() {
		status.State, status.IsReady = service.StateRecovering, false
	}
	if err := log.CheckProgress(); err != nil {
		status.IsReady, status.Warnings = false, append(status.Warnings, err.Error())
	}
	if err := log.CheckDivergence(); err != nil {
		status.Warnings = append(status.Warnings, err.Error())
	}
	return status
}
