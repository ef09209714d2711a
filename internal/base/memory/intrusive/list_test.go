package intrusive

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

type node struct{ link Link[node] }

func TestListMatchesASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var list List[node]
		var expected []*node
		nodes := make([]node, 5)
		for _, index := range rapid.SliceOf(rapid.IntRange(0, len(nodes)-1)).Draw(t, "indexes") {
			switch selected := &nodes[index]; {
			case selected.link.GetList() == &list:
				selected.link.Remove()
				expected = slices.DeleteFunc(expected, func(other *node) bool { return other == selected })
			case rapid.Bool().Draw(t, "isFirst"):
				list.PushFront(selected, &selected.link)
				expected = slices.Insert(expected, 0, selected)
			default:
				list.PushBack(selected, &selected.link)
				expected = append(expected, selected)
			}
			if actual := slices.Collect(list.IterateElements); !slices.Equal(actual, expected) || list.Len() != len(expected) {
				t.Fatalf("the list has %v and length %d, expected %v", actual, list.Len(), expected)
			}
			if len(expected) > 0 && (list.GetFirst() != expected[0] || list.GetLast() != expected[len(expected)-1]) {
				t.Fatal("GetFirst or GetLast is not at an end of the list")
			}
		}
		for element := range list.IterateElements {
			element.link.Remove()
		}
		if list.GetFirst() != nil || list.GetLast() != nil {
			t.Fatal("elements remain after their removal during an iteration")
		}
	})
}
