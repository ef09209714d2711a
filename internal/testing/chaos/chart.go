package chaos

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"

	"github.com/quorlog/quorlog/internal/tools/loadgen"
)

// The chart's geometry, in pixels.
const (
	chartWidth     = 1200.0
	plotLeft       = 80.0
	plotWidth      = 1100.0
	plotHeight     = 160.0
	headingHeight  = 36.0
	rowHeight      = 18.0
	characterWidth = 6.5
)

const (
	// The latency axis has one decade for each grid line. Failed appends are drawn at its top.
	minLatencyExponent = -1
	latencyDecadeCount = 6
	// With more faults than maxLabelledFaults, labels that exceed their bar become tooltips only.
	maxLabelledFaults = 100
)

var leaderColors = []string{"#a6cee3", "#b2df8a", "#cab2d6", "#ffed6f", "#8dd3c7"}

// chart draws panels from top to bottom on one time axis.
type chart struct {
	result *Result
	body   bytes.Buffer
	// bottom is the y coordinate where the next panel starts.
	bottom float64
}

// drawTimeline returns a self-contained SVG document. result.Load must not be nil.
func drawTimeline(result *Result) []byte {
	c := &chart{result: result, bottom: rowHeight}
	verdict := "passed"
	if !result.IsPassed {
		verdict = "FAILED"
	}
	c.drawText(plotLeft, rowHeight, `font-size="15"`, fmt.Sprintf("%s, seed %d, %d members, %d appends/s: %s",
		result.Scenario, result.Seed, result.MemberCount, result.Load.Rate, verdict))
	c.drawLatency()
	c.drawThroughput()
	c.drawLeaders()
	c.drawFaults()
	c.drawTimeAxis()
	return fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %.0f %.0f" font-family="sans-serif" font-size="11">
<rect width="%.0[1]f" height="%.0[2]f" fill="white"/>
%s</svg>
`, chartWidth, c.bottom+headingHeight, c.body.Bytes())
}

func (c *chart) getX(seconds float64) float64 {
	return plotLeft + plotWidth*min(seconds/c.result.DurationSeconds, 1)
}

func (c *chart) drawText(x, y float64, attributes, text string) {
	fmt.Fprintf(&c.body, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, attributes, html.EscapeString(text))
}

func (c *chart) drawGridLine(x1, y1, x2, y2 float64) {
	fmt.Fprintf(&c.body, "<path d=\"M%.1f %.1fL%.1f %.1f\" stroke=\"#bbb\" stroke-opacity=\"0.4\"/>\n", x1, y1, x2, y2)
}

func (c *chart) drawHeading(text string) {
	c.bottom += headingHeight
	c.drawText(plotLeft, c.bottom-8, `font-weight="bold"`, text)
}

// drawValueAxis adds a plot with divisionCount+1 labelled grid lines, numbered from the bottom.
func (c *chart) drawValueAxis(divisionCount int, formatLabel func(lineIndex int) string) {
	c.bottom += plotHeight
	for i := range divisionCount + 1 {
		y := c.bottom - plotHeight*float64(i)/float64(divisionCount)
		c.drawGridLine(plotLeft, y, plotLeft+plotWidth, y)
		c.drawText(plotLeft-6, y+4, `text-anchor="end"`, formatLabel(i))
	}
}

// drawSeries draws into the newest plot. getHeight returns a fraction of its height, or NaN for no value.
func (c *chart) drawSeries(color string, getHeight func(loadgen.Interval) float64) {
	fmt.Fprintf(&c.body, `<path fill="none" stroke="%s" d="`, color)
	command := 'M'
	for _, interval := range c.result.Intervals {
		if height := getHeight(interval); math.IsNaN(height) {
			command = 'M'
		} else {
			fmt.Fprintf(&c.body, "%c%.1f %.1f", command, c.getX(interval.StartSeconds), c.bottom-plotHeight*min(max(height, 0), 1))
			command = 'L'
		}
	}
	c.body.WriteString("\"/>\n")
}

func (c *chart) drawLatency() {
	c.drawHeading("Latency, by intended send time")
	c.drawValueAxis(latencyDecadeCount, func(i int) string { return fmt.Sprintf("%g ms", math.Pow10(minLatencyExponent+i)) })
	for i, series := range []struct{ name, color string }{{"max", "#999999"}, {"p99", "#d95f02"}, {"p50", "#1f78b4"}} {
		c.drawText(plotLeft+plotWidth-40*float64(i+1), c.bottom-plotHeight-8, `fill="`+series.color+`"`, series.name)
		c.drawSeries(series.color, func(interval loadgen.Interval) float64 {
			latency := []loadgen.Milliseconds{interval.Max, interval.P99, interval.P50}[i]
			return (math.Log10(float64(latency)) - minLatencyExponent) / latencyDecadeCount
		})
	}
}

func (c *chart) drawThroughput() {
	const rateMultiple = 3
	rate := c.result.Load.Rate
	c.drawHeading(fmt.Sprintf("Acknowledgements, clipped at %d times the rate", rateMultiple))
	c.drawValueAxis(rateMultiple, func(i int) string { return fmt.Sprintf("%d/s", i*rate) })
	c.drawSeries("#1b9e77", func(interval loadgen.Interval) float64 {
		return interval.AcknowledgedPerSecond / float64(rateMultiple*rate)
	})
}

// bar is a time range with a label, which is a tooltip and, unless textWidth is 0, also text.
type bar struct {
	left, right float64
	label       string
	textWidth   float64
}

// newBar omits text that exceeds the bar, unless mayOverflow is true.
func newBar(left, right float64, label string, mayOverflow bool) bar {
	textWidth := characterWidth * float64(len(label))
	if textWidth > right-left && !mayOverflow {
		textWidth = 0
	}
	return bar{left, right, label, textWidth}
}

// getTextLeft keeps the text within the chart.
func (b bar) getTextLeft() float64 { return min(b.left, chartWidth-b.textWidth) }

// drawBar draws into a row below c.bottom.
func (c *chart) drawBar(drawn bar, rowIndex int, color string) {
	top := c.bottom + rowHeight*float64(rowIndex)
	fmt.Fprintf(&c.body, "<rect x=\"%.1f\" y=\"%.1f\" width=\"%.1f\" height=\"%.0f\" fill=\"%s\"><title>%s</title></rect>\n",
		drawn.left, top, max(drawn.right-drawn.left-1, 1), rowHeight-2, color, html.EscapeString(drawn.label))
	if drawn.textWidth > 0 {
		c.drawText(drawn.getTextLeft()+2, top+12, "", drawn.label)
	}
}

func (c *chart) drawLeaders() {
	c.drawHeading("Latest elected leader")
	var names []string
	for i, change := range c.result.Leaders {
		if !slices.Contains(names, change.Leader) {
			names = append(names, change.Leader)
		}
		left, right := c.getX(change.StartSeconds), plotLeft+plotWidth
		if i+1 < len(c.result.Leaders) {
			right = c.getX(c.result.Leaders[i+1].StartSeconds)
		}
		color := leaderColors[slices.Index(names, change.Leader)%len(leaderColors)]
		c.drawBar(newBar(left, right, fmt.Sprintf("%s, term %d", change.Leader, change.Term), false), 0, color)
	}
	c.bottom += rowHeight
}

// drawFaults puts each fault in the first row that is free at its start.
func (c *chart) drawFaults() {
	c.drawHeading("Faults")
	var rowEnds []float64
	for _, interval := range c.result.Faults {
		label := describeFault(interval.Fault, interval.Members)
		drawn := newBar(c.getX(interval.StartSeconds), c.getX(interval.EndSeconds), label, len(c.result.Faults) <= maxLabelledFaults)
		rowIndex := slices.IndexFunc(rowEnds, func(end float64) bool { return end <= drawn.getTextLeft() })
		if rowIndex < 0 {
			rowIndex, rowEnds = len(rowEnds), append(rowEnds, 0)
		}
		c.drawBar(drawn, rowIndex, "#fbb4ae")
		rowEnds[rowIndex] = max(drawn.right, drawn.left+drawn.textWidth)
	}
	c.bottom += rowHeight * float64(len(rowEnds))
}

func (c *chart) drawTimeAxis() {
	const maxTickCount = 20
	duration, tickSeconds := c.result.DurationSeconds, 1.0
	for i := 0; duration/tickSeconds > maxTickCount; i++ {
		tickSeconds *= []float64{2, 2.5, 2}[i%3]
	}
	for seconds := 0.0; seconds <= duration; seconds += tickSeconds {
		x := c.getX(seconds)
		c.drawGridLine(x, rowHeight+headingHeight, x, c.bottom+4)
		c.drawText(x, c.bottom+rowHeight, `text-anchor="middle"`, fmt.Sprintf("%g s", seconds))
	}
}
