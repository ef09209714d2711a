package sim

import "github.com/quorlog/quorlog/internal/base/clock"

// timer runs an action in a host's current process at the earliest deadline that it was given. The
// action must tolerate an early call, and set the next deadline.
type timer struct {
	host *host
	run  func()
	// deadline is clock.Never unless a call is scheduled.
	deadline clock.Instant
}

func (h *host) newTimer(run func()) *timer { return &timer{host: h, run: run, deadline: clock.Never} }

func (t *timer) requestCall(deadline clock.Instant) {
	if deadline >= t.deadline {
		return
	}
	t.deadline = deadline
	t.host.schedule(max(deadline.Sub(t.host.getTime()), 0), func() {
		if t.deadline == deadline {
			t.deadline = clock.Never
			t.run()
		}
	})
}
