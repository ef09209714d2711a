package admission

import "testing"

func TestBlocksThatStateNoUsageLeaveOtherClientsACredit(t *testing.T) {
	const blockBytes = 64 << 10
	var usage usageHistogram
	for _, clientBytes := range []int{0, 0, 0, 1 << 20} {
		usage.addDeparture(&Departure{ByteCount: blockBytes, ClientBytes: clientBytes})
	}
	if credit := usage.takeCredit(0.5); credit < blockBytes/2 {
		t.Errorf("the credit is %.0f bytes, expected at least %d", credit, blockBytes/2)
	}
}
