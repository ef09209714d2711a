package kafkaapi

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// partitionRouter passes the records of some partitions to a destination for each, in one pass over a page.
// The zero value has no partition.
type partitionRouter[Destination any] struct {
	routesByTopic map[string]*topicRoute[Destination]
}

type topicRoute[Destination any] struct {
	partitions event.PartitionSet
	// destinations has an element for each of partitions.Indexes.
	destinations []Destination
}

func (r *partitionRouter[Destination]) addPartition(added partition, destination Destination) {
	if r.routesByTopic == nil {
		r.routesByTopic = map[string]*topicRoute[Destination]{}
	}
	route := r.routesByTopic[added.topic.Name]
	if route == nil {
		route = &topicRoute[Destination]{partitions: event.PartitionSet{Count: added.topic.PartitionCount}}
		r.routesByTopic[added.topic.Name] = route
	}
	position, _ := slices.BinarySearch(route.partitions.Indexes, added.index)
	route.partitions.Indexes, route.destinations = slices.Insert(route.partitions.Indexes, position, added.index), slices.Insert(route.destinations, position, destination)
}

// routePage ends after the record for which deliver returns false. A record can have two
// destinations, its partition and the whole log, and then always reaches both.
func (r *partitionRouter[Destination]) routePage(page service.Page, deliver func(Destination, *event.RecordView) bool) error {
	var filter event.Filter
	wholeLog := r.routesByTopic[event.WholeLogTopic]
	if wholeLog == nil && len(r.routesByTopic) == 1 {
		for name, route := range r.routesByTopic {
			filter = event.Filter{Topic: name, Partitions: route.partitions}
		}
	}
	for record, err := range page.IterateMatches(filter) {
		if err != nil {
			return err
		}
		needsMore := wholeLog == nil || deliver(wholeLog.destinations[0], record)
		if route := r.routesByTopic[record.Topic]; route != nil && route != wholeLog {
			if position, isRouted := slices.BinarySearch(route.partitions.Indexes, record.GetPartition(route.partitions.Count)); isRouted {
				needsMore = deliver(route.destinations[position], record) && needsMore
			}
		}
		if !needsMore {
			break
		}
	}
	return nil
}
