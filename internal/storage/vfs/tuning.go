package vfs

// Freeing removed files.
const (
	// A step occupies the disk for about half a millisecond.
	deallocationStepBytes = 1 << 20
	// Below minGradualFreeBytes of free space, a file's remaining blocks are freed at once.
	minGradualFreeBytes = 4 << 30
	// maxGradualFileCount bounds the removed files that hold space. Further ones are freed at once.
	maxGradualFileCount = 16
)

// reservedInodeCount is the number of free inodes below which a disk counts as full. It leaves
// files for the batches in flight, and for the checkpoints that precede the removal of a segment.
const reservedInodeCount = 32
