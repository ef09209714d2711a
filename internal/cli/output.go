package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
)

// escapeText replaces unprintable characters with Go escapes, so that text from a server or a
// user cannot move the terminal's cursor or forge a table row.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// escapeLines is escapeText that keeps newlines and tabs.
func escapeLines(text string) string {
	return regexp.MustCompile(`[^\n\t]+`).ReplaceAllStringFunc(text, escapeText)
}

// quoteForShell returns text as one word of a POSIX shell.
func quoteForShell(text string) string {
	if regexp.MustCompile(`^[\w./:,=-]+$`).MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// printTable aligns and escapes rows, and shows an empty cell as "-".
func printTable(output io.Writer, rows [][]string) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = cmp.Or(escapeText(cell), "-")
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func printWarnings(output io.Writer, warnings ...string) {
	for _, warning := range warnings {
		fmt.Fprintln(output, "warning:", escapeText(warning))
	}
}

// formatCount requires a noun whose plural adds "s".
func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}
