package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"
)

// diskCollector reports the file system that holds a directory.
type diskCollector string

// RegisterDisk adds the size and free space of the file system that holds directory.
func (r Registry) RegisterDisk(directory string) { r.registry.MustRegister(diskCollector(directory)) }

func (diskCollector) Describe(chan<- *prometheus.Desc) {}

func (c diskCollector) Collect(output chan<- prometheus.Metric) {
	var usage unix.Statfs_t
	if unix.Statfs(string(c), &usage) == nil {
		blockBytes := float64(usage.Frsize)
		gaugeWriter(output).writeGauge("quorlog_disk_size_bytes", "The size of the data directory's file system.", float64(usage.Blocks)*blockBytes, nil)
		gaugeWriter(output).writeGauge("quorlog_disk_free_bytes", "The space that is available in the data directory's file system.", float64(usage.Bavail)*blockBytes, nil)
	}
}
