// Package ci lists the project's checks as jobs, and runs them from one longest-first queue on disjoint sets of CPUs.
package ci

import "time"

// Class says which jobs may share a set of CPUs.
type Class int

// The classes. Only jobs of one class share a set.
const (
	// ClassCompute uses all CPU time that it gets, and has no deadlines.
	ClassCompute Class = iota
	// ClassRealTime mostly waits, and fails if it lacks CPU time.
	ClassRealTime
	// ClassExclusive needs a whole set.
	ClassExclusive
)

// Job is one command that passes by exiting with 0.
type Job struct {
	// Name is a path whose first element is the kind of check, such as "case/single_faults".
	Name  string
	Class Class
	// Command is a line of Bash that runs in the project's root.
	Command string
	// Build, unless empty, is a command that runs once before any job starts, for all jobs that have it.
	Build string
	// MemoryGiB is what the job may need of memory and of the disk.
	MemoryGiB float64
	// MinCPUs is the least that a ClassRealTime job reserves, whatever its Cost.
	MinCPUs float64
	// ShowsOpenBug means that the job also passes while its bug shows, so its own result is printed too.
	ShowsOpenBug bool
	// Cost is the recorded one, or a default.
	Cost Cost
}

// Cost is what one run of a job took.
type Cost struct {
	WallTime, CPUTime time.Duration
}

// Result is the outcome of a job.
type Result struct {
	Name string
	Cost Cost
	// Err is nil if the job passed.
	Err error
	// Output has both standard output and standard error.
	Output []byte
}
