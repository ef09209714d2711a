package event

// ProducerTime is the time that a producer states for an event, with a resolution of one
// millisecond. The zero value means that it stated none.
type ProducerTime struct{ unixMilliPlusOne uint64 }

// NewProducerTime takes milliseconds since the Unix epoch. A negative value gives the zero ProducerTime.
func NewProducerTime(unixMilli int64) ProducerTime {
	return ProducerTime{uint64(max(unixMilli, -1)) + 1}
}

// IsZero reports whether the producer stated no time.
func (t ProducerTime) IsZero() bool { return t.unixMilliPlusOne == 0 }

// UnixMilli returns -1 for the zero ProducerTime.
func (t ProducerTime) UnixMilli() int64 { return int64(t.unixMilliPlusOne - 1) }
