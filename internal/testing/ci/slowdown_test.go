package ci

import (
	"fmt"
	"math"
	"testing"
	"time"
)

func TestSlowdownFollowsCPUTimesAndSteal(t *testing.T) {
	var meter slowdownMeter
	requireSlowdown := func(expected float64) {
		t.Helper()
		if slowdown := meter.computeSlowdown(); math.Abs(slowdown-expected) > 0.01 {
			t.Fatalf("the slowdown is %v, expected %v", slowdown, expected)
		}
	}
	meter.recordJob(defaultCost, Cost{CPUTime: time.Hour})
	requireSlowdown(1)
	meter.recordJob(Cost{CPUTime: 50 * time.Minute}, Cost{CPUTime: 62 * time.Minute})
	requireSlowdown(1.2)
	startTime := time.Now()
	meter.recordCPUTimes(startTime, cpuTimes{busy: 1000, steal: 900})
	requireSlowdown(1.2)
	meter.recordCPUTimes(startTime.Add(stealWindow), cpuTimes{busy: 1400, steal: 1000})
	requireSlowdown(1.5)
	meter.recordCPUTimes(startTime.Add(2*stealWindow), cpuTimes{busy: 1500, steal: 1500})
	requireSlowdown(maxSlowdown)
}

func TestSlowMachineRunsFewerRealTimeJobs(t *testing.T) {
	for slowdown, expectedCount := range map[float64]int{1: 16, 2: 8} {
		var jobs []Job
		for index := range 20 {
			jobs = append(jobs, Job{Name: fmt.Sprint(index), Class: ClassRealTime, Cost: Cost{WallTime: time.Minute}})
		}
		q := newQueue(jobs, make([]int, 8), 1)
		q.slowdown = slowdown
		for _, set := q.startNextJob(); set != nil; {
			_, set = q.startNextJob()
		}
		if q.runningCount != expectedCount {
			t.Errorf("%d jobs run at a slowdown of %v, expected %d", q.runningCount, slowdown, expectedCount)
		}
	}
}
