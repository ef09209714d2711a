package ci

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestQueueRunsEachJobOnceAndKeepsClassesApart(t *testing.T) {
	for _, cpuCount := range []int{2, 12, 32} {
		random := rand.New(rand.NewPCG(1, 2))
		var jobs []Job
		for index := range 300 {
			cost := Cost{WallTime: time.Duration(1+random.IntN(100)) * time.Second, CPUTime: time.Duration(random.IntN(100)) * time.Second}
			jobs = append(jobs, Job{Name: fmt.Sprint(index), Class: Class(random.IntN(3)), MemoryGiB: float64(1 + random.IntN(30)), Cost: cost})
		}
		type placement struct {
			job Job
			set *cpuSet
		}
		var running []placement
		q, startedNames := newQueue(jobs, make([]int, cpuCount), 24), map[string]bool{}
		for len(startedNames) < len(jobs) {
			job, set := q.startNextJob()
			if set == nil {
				index := random.IntN(len(running)) // This panics if the queue stalls with no running job.
				q.finishJob(running[index].job, running[index].set)
				running = slices.Delete(running, index, index+1)
				continue
			}
			memoryGiB := job.MemoryGiB
			for _, other := range running {
				memoryGiB += other.job.MemoryGiB
				if other.set == set && (other.job.Class != job.Class || job.Class == ClassExclusive) {
					t.Fatalf("%+v shares its CPUs with %+v", job, other.job)
				}
			}
			if startedNames[job.Name] || len(running) > 0 && memoryGiB > 24 || set.reservedCPUs > float64(len(set.cpus))+1e-6 {
				t.Fatalf("%+v started twice, or with %v GiB and %v CPUs reserved", job, memoryGiB, set.reservedCPUs)
			}
			startedNames[job.Name], running = true, append(running, placement{job, set})
		}
	}
}

func TestQueueStartsExclusiveAndThenLongestJobsFirst(t *testing.T) {
	q := newQueue([]Job{
		{Name: "short", Cost: Cost{WallTime: time.Second}},
		{Name: "long", Class: ClassRealTime, Cost: Cost{WallTime: time.Hour}},
		{Name: "exclusive", Class: ClassExclusive},
	}, make([]int, 24), 1)
	for _, expectedName := range []string{"exclusive", "long", "short"} {
		if job, _ := q.startNextJob(); job.Name != expectedName {
			t.Fatalf("started %q, expected %q", job.Name, expectedName)
		}
	}
}

func TestRunnerReportsAFailureAndRunsTheOtherChecks(t *testing.T) {
	var output strings.Builder
	runner, err := NewRunner(&output, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	costs, err := runner.RunChecks(t.Context(), []Job{{Name: "a/broken", Command: "echo cause; false | true"}, {Name: "a/intact", Command: "true"}})
	if _, hasPassed := costs["a/intact"]; err == nil || !strings.Contains(err.Error(), "a/broken") || !hasPassed || len(costs) != 1 {
		t.Errorf("got costs %v and error %v, expected only a/broken to fail", costs, err)
	}
	if !strings.Contains(output.String(), " cause\n") || !strings.Contains(output.String(), "\n1 passed, 1 failed\n") {
		t.Errorf("the output lacks the failed check's output or the counts:\n%s", output.String())
	}
}

func TestCostsSurviveTheirFile(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "costs"), Costs{"case/a": {3 * time.Second, time.Second}, "vet": {time.Minute, time.Hour}}
	if err := expected.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	if costs, err := ReadCosts(path); err != nil || !reflect.DeepEqual(costs, expected) {
		t.Errorf("read %v (error: %v), expected %v", costs, err, expected)
	}
}
