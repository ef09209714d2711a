package chaos

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Series is one or more runs of a scenario.
type Series struct {
	Scenario Scenario
	Results  []Result
}

// PrintFigures prints one table with the median and the worst of each figure beside its target.
// The median of an even count is the higher middle value.
func PrintFigures(output io.Writer, allSeries []Series) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SCENARIO\tPASSED\tFIGURE\tMEDIAN\tWORST\tTARGET")
	for _, series := range allSeries {
		printRows(table, series.Scenario, series.Results)
	}
	return table.Flush()
}

func printRows(table io.Writer, scenario Scenario, results []Result) {
	targets := map[string]*Target{}
	passedCount := 0
	for _, result := range results {
		if result.IsPassed {
			passedCount++
		}
		for name := range result.Figures {
			targets[name] = nil
		}
	}
	for _, target := range scenario.Targets {
		targets[target.Name] = &target
	}
	heading := fmt.Sprintf("%s\t%d/%d", scenario.Name, passedCount, len(results))
	for _, name := range slices.Sorted(maps.Keys(targets)) {
		values := make([]Figure, len(results))
		for i := range results {
			values[i] = results[i].getFigure(name)
		}
		slices.Sort(values)
		worst, verdict := values[len(values)-1], "-"
		if strings.HasSuffix(name, "_per_second") {
			worst = values[0]
		}
		if target := targets[name]; target != nil {
			if target.measureExcess(values[0]) > target.measureExcess(worst) {
				worst = values[0]
			}
			if verdict = target.String(); target.measureExcess(worst) > 0 {
				verdict = strings.TrimSpace(verdict + " MISSED " + target.OpenBugID)
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%v\t%v\t%s\n", heading, name, values[len(values)/2], worst, verdict)
		heading = "\t"
	}
}
