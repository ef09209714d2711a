package voter

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// listIndexMemoryWarnings reports index reads that the page cache hides until a failover. Only the
// leader looks up request IDs, so its successor's cache is cold. See journal/decisions/index-at-scale.md.
func listIndexMemoryWarnings(cost dedup.ReadCost, memoryLimitBytes int64) []string {
	if cost.ReadsPerID < minWarnedReadsPerID || cost.MissingMemoryBytes == 0 || cost.MissingMemoryBytes > memoryLimitBytes/memoryLimitDivisor {
		return nil
	}
	return []string{fmt.Sprintf("the request ID index needs %.2f reads for each append, which a new leader must take from its disk; raise --index-memory by at least %s on every voter",
		cost.ReadsPerID, humanize.IBytes(uint64(cost.MissingMemoryBytes)))}
}
