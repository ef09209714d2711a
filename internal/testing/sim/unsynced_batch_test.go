package sim

import "testing"

func TestRestartedVoterReceivesItsUnsyncedBatchAgain(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		setDisksStalled(true, s.c, s.d)
		s.proposeAppend(s.a, "unsynced")
		s.runFor(observationPeriod)
		s.c.kill()
		setDisksStalled(false, s.c)
		s.c.start()
		s.waitUntil("the append commits", func() bool { return s.isCommitted("unsynced") })
		s.expectTerm(1)
	})
}
