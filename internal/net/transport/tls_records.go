package transport

import "encoding/binary"

// recordCounter finds the ends of the records that a session reads.
type recordCounter struct {
	// unreadCount is at least the number of complete records whose plaintext the session has yet to return.
	unreadCount int
	// The current record has headerLength bytes of its header. Once that is complete, it lacks missingBytes.
	header                     [5]byte
	headerLength, missingBytes int
}

func (r *recordCounter) observeCiphertext(data []byte) {
	for len(data) > 0 {
		if r.headerLength < len(r.header) {
			count := copy(r.header[r.headerLength:], data)
			if r.headerLength, data = r.headerLength+count, data[count:]; r.headerLength < len(r.header) {
				return
			}
			r.missingBytes = int(binary.BigEndian.Uint16(r.header[3:]))
		}
		count := min(r.missingBytes, len(data))
		if r.missingBytes, data = r.missingBytes-count, data[count:]; r.missingBytes == 0 {
			r.unreadCount, r.headerLength = r.unreadCount+1, 0
		}
	}
}
