package objectstore

import "golang.org/x/sys/unix"

// IsMountPoint reports whether Location is a directory on which a file system is mounted now.
func (c Config) IsMountPoint() bool {
	var status unix.Statx_t
	// The slash triggers an automount.
	return c.Location != "" && c.IsDirectory() && unix.Statx(unix.AT_FDCWD, c.Location+"/", 0, 0, &status) == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
