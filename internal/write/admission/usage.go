package admission

import (
	"cmp"
	"math/bits"
	"sync/atomic"
)

// usageHistogram counts stored bytes by the power of two of their clients' bytes in flight. It is safe for concurrent use.
type usageHistogram [32]struct {
	// clientShare is the sum of ByteCount/ClientBytes, in units of 1/fixedPointScale.
	byteCount, clientShare atomic.Int64
}

const fixedPointScale = 1 << 20

func (h *usageHistogram) addDeparture(departure *Departure) {
	// A relay states nothing for the appends that it resends.
	clientBytes := min(max(cmp.Or(departure.ClientBytes, departure.ByteCount), 1), maxCreditBytes)
	bucket := &h[bits.Len(uint(clientBytes))]
	bucket.byteCount.Add(int64(departure.ByteCount))
	bucket.clientShare.Add(int64(1 + departure.ByteCount*fixedPointScale/clientBytes))
}

// takeCredit empties the histogram, and returns the limit for each client that multiplies the sum of all by factor.
// A lower sum is taken from the largest clients, as in max-min fairness.
func (h *usageHistogram) takeCredit(factor float64) (creditBytes float64) {
	var byteCounts, clientShares [len(h)]float64
	var totalBytes, limitedShare float64
	for i := range h {
		byteCounts[i], clientShares[i] = float64(h[i].byteCount.Swap(0)), float64(h[i].clientShare.Swap(0))/fixedPointScale
		totalBytes, limitedShare = totalBytes+byteCounts[i], limitedShare+clientShares[i]
	}
	remainingBytes := factor * totalBytes
	for i := range h {
		if byteCounts[i] == 0 || clientShares[i] == 0 {
			continue
		}
		meanBytes := byteCounts[i] / clientShares[i]
		if factor < 1 && remainingBytes <= meanBytes*limitedShare {
			return remainingBytes / limitedShare
		}
		creditBytes, remainingBytes, limitedShare = factor*meanBytes, remainingBytes-byteCounts[i], limitedShare-clientShares[i]
	}
	return creditBytes
}
