package ci

import (
	"cmp"
	"slices"
)

const (
	// cpusPerSet lets the bursts of several real-time jobs average out, and is enough for any exclusive job.
	cpusPerSet = 8
	// A real-time job reserves realTimeHeadroom times its mean use of CPUs, and at least minRealTimeCPUs for its bursts.
	realTimeHeadroom = 1.6
	minRealTimeCPUs  = 0.5
)

// cpuSet is a group of CPUs that runs jobs of one class at a time.
type cpuSet struct {
	cpus []int
	// class is that of the running jobs, and has no meaning while jobCount is 0.
	class        Class
	jobCount     int
	reservedCPUs float64
}

// queue decides when and where jobs start. It does no I/O.
type queue struct {
	// pending has the exclusive jobs first, because they can start only on an empty set, and is otherwise longest first.
	pending       []Job
	sets          []*cpuSet
	runningCount  int
	freeMemoryGiB float64
	// reservations has the reserved CPUs of each running job by its name.
	reservations map[string]float64
	// slowdown is how many times longer the same work takes here than on the machine that recorded the costs. It is at least 1.
	slowdown float64
}

func newQueue(jobs []Job, cpus []int, memoryGiB float64) *queue {
	q := &queue{pending: slices.Clone(jobs), freeMemoryGiB: memoryGiB, reservations: map[string]float64{}, slowdown: 1}
	slices.SortStableFunc(q.pending, func(a, b Job) int {
		return cmp.Or(cmp.Compare(b.Class/ClassExclusive, a.Class/ClassExclusive), cmp.Compare(b.Cost.WallTime, a.Cost.WallTime))
	})
	setCount := max(1, len(cpus)/cpusPerSet)
	for index := range setCount {
		q.sets = append(q.sets, &cpuSet{cpus: cpus[index*len(cpus)/setCount : (index+1)*len(cpus)/setCount]})
	}
	return q
}

func (q *queue) computeReservation(job Job, s *cpuSet) float64 {
	meanCPUs := job.Cost.CPUTime.Seconds() / max(job.Cost.WallTime.Seconds(), 1)
	switch job.Class {
	case ClassCompute:
		return min(max(meanCPUs, 1), float64(len(s.cpus)))
	case ClassRealTime:
		return min(q.slowdown*max(realTimeHeadroom*meanCPUs, minRealTimeCPUs, job.MinCPUs), float64(len(s.cpus)))
	default:
		return float64(len(s.cpus))
	}
}

func (q *queue) hasCapacity(job Job, s *cpuSet) bool {
	return s.jobCount == 0 || s.class == job.Class && s.reservedCPUs+q.computeReservation(job, s) <= float64(len(s.cpus))
}

// startNextJob reserves a set for the first pending job that fits. The set is nil if none does.
func (q *queue) startNextJob() (Job, *cpuSet) {
	for index, job := range q.pending {
		// A job that needs more than all memory still runs, alone.
		if job.MemoryGiB > q.freeMemoryGiB && q.runningCount > 0 {
			continue
		}
		var chosen *cpuSet
		for _, set := range q.sets {
			// An empty set is the last choice, because it is the only one that can change its class.
			if q.hasCapacity(job, set) && (chosen == nil || chosen.jobCount == 0) {
				chosen = set
			}
		}
		if chosen != nil {
			q.pending = slices.Delete(q.pending, index, index+1)
			chosen.class, q.reservations[job.Name] = job.Class, q.computeReservation(job, chosen)
			q.changeReservation(job, chosen, 1)
			return job, chosen
		}
	}
	return Job{}, nil
}

func (q *queue) finishJob(job Job, set *cpuSet) { q.changeReservation(job, set, -1) }

func (q *queue) changeReservation(job Job, set *cpuSet, sign int) {
	set.jobCount += sign
	set.reservedCPUs += float64(sign) * q.reservations[job.Name]
	q.runningCount += sign
	q.freeMemoryGiB -= float64(sign) * job.MemoryGiB
}
