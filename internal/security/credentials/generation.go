package credentials

import (
	"cmp"
	"strings"
)

// Generation names the CA of one rotation. It is empty for the CA of `quorlog init`, and for those that v0.3.0 or earlier installed.
// A chain of signatures cannot end a CA: a peer may send intermediates that link it to its successor.
type Generation string

const (
	// generationsPrefix starts a line of a member's ca.pem. PEM parsers skip text before the first block.
	generationsPrefix = "# quorlog CA generations:"
	initialGeneration = "initial"
)

func (g Generation) String() string { return cmp.Or(string(g), initialGeneration) }

// EncodeGenerations returns the line that makes a member accept only generations. Its own certificate must have the first.
func EncodeGenerations(generations []Generation) []byte {
	fields := []string{generationsPrefix}
	for _, generation := range generations {
		fields = append(fields, generation.String())
	}
	return []byte(strings.Join(fields, " ") + "\n")
}

// decodeGenerations reads the content of a ca.pem.
func decodeGenerations(content []byte) (generations []Generation) {
	_, rest, _ := strings.Cut(string(content), generationsPrefix)
	line, _, _ := strings.Cut(rest, "\n")
	for field := range strings.FieldsSeq(line) {
		if field == initialGeneration {
			field = ""
		}
		generations = append(generations, Generation(field))
	}
	return generations
}
