package sequencing

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

func TestLeaderReleasesTheMemoryOfItsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter := newLeader(t, vfs.NewMemory())
		voter.requireReceipt("first", 0, false)
		voter.ApplyControl(node.Control{Kind: node.ControlAdmission, Admission: sequencer.AdmissionPaused})
		synctest.Wait()
		measureGrowthBytes := servicetest.TrackHeap(t)
		for number := range 50_000 {
			voter.startAppend(strconv.Itoa(number), "")
		}
		time.Sleep(service.DefaultTimeout)
		for range 2 {
			voter.TrimQueues()
			synctest.Wait()
		}
		if growth := measureGrowthBytes(); growth > 256<<10 {
			t.Errorf("the heap grew by %d bytes, expected at most 256 KiB", growth)
		}
		voter.ApplyControl(node.Control{Kind: node.ControlAdmission, Admission: sequencer.AdmissionOpen})
		voter.requireReceipt("first", 0, true)
		voter.requireReceipt("second", 1, false)
	})
}
