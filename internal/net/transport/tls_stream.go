package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
)

// errNoCiphertext is a temporary net.Error, after which a tls.Conn can read again.
var errNoCiphertext error = syscall.EAGAIN

// tlsStream uses a tls.Conn as a codec between buffers. After the handshake the tls.Conn never
// touches the socket, so that writes need not block and an idle connection holds no read buffer.
type tlsStream struct {
	session *tls.Conn
	pipe    ciphertextPipe
	// mayHavePlaintext is false while the session waits for ciphertext. A read would then only allocate.
	mayHavePlaintext bool
	ciphertextReader scratchReader

	// The flushing goroutine owns unsent, which is the end of the ciphertext of unsentPlaintextBytes.
	unsent               []byte
	unsentPlaintextBytes int
	// writeVector passes unsent to writeSocket without an allocation.
	writeVector [1][]byte
}

// ciphertextPipe is the net.Conn below a tlsStream's session.
type ciphertextPipe struct {
	// Conn carries the handshake.
	net.Conn
	isEstablished bool
	records       recordCounter

	// input is the part of inputScratch that the session has not read.
	input        []byte
	inputScratch *scratchBuffer

	// outputMutex is needed because the receiving goroutine writes alerts and key updates.
	outputMutex sync.Mutex
	output      []byte
}

func (p *ciphertextPipe) Read(target []byte) (int, error) {
	if !p.isEstablished {
		count, err := p.Conn.Read(target)
		p.records.observeCiphertext(target[:count])
		return count, err
	}
	if p.inputScratch == nil {
		return 0, errNoCiphertext
	}
	count := copy(target, p.input)
	p.records.observeCiphertext(target[:count])
	if p.input = p.input[count:]; len(p.input) == 0 {
		p.inputScratch.returnToPool()
		p.input, p.inputScratch = nil, nil
	}
	return count, nil
}

func (p *ciphertextPipe) Write(ciphertext []byte) (int, error) {
	if !p.isEstablished {
		return p.Conn.Write(ciphertext)
	}
	p.outputMutex.Lock()
	defer p.outputMutex.Unlock()
	// Only a peer that requests key updates without end reaches this limit.
	if len(p.output) > maxScratchBytes {
		return 0, ErrQueueFull
	}
	p.output = append(p.output, ciphertext...)
	return len(ciphertext), nil
}

func (p *ciphertextPipe) moveOutput(buffer []byte) {
	p.outputMutex.Lock()
	defer p.outputMutex.Unlock()
	p.output = append(buffer[:0], p.output...)
}

func (p *ciphertextPipe) takeOutput() (output []byte) {
	p.outputMutex.Lock()
	defer p.outputMutex.Unlock()
	output, p.output = p.output, nil
	return output
}

// startTLS runs the handshake on socket, which is c.socket or wraps it. newSession is tls.Client or tls.Server.
func (c *Conn) startTLS(socket net.Conn, newSession func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) error {
	stream := &tlsStream{pipe: ciphertextPipe{Conn: socket}, mayHavePlaintext: true}
	stream.session = newSession(&stream.pipe, config)
	if err := stream.session.Handshake(); err != nil {
		return err
	}
	stream.pipe.isEstablished = true
	c.tls, c.peerCertificates = stream, stream.session.ConnectionState().PeerCertificates
	return nil
}

// extendPending adds what readSocket supplies to the pending bytes, decrypted if the connection has TLS.
func (c *Conn) extendPending(readSocket func([]byte) (int, error)) error {
	err := c.acquireReadSlot()
	switch {
	case err != nil:
	case c.tls == nil:
		err = c.receiver.extendPending(readSocket)
	default:
		err = c.receiver.extendPending(func(target []byte) (int, error) { return c.tls.readPlaintext(target, readSocket) })
	}
	if err != nil {
		c.ReleaseReadSlot()
	}
	return err
}

// readBufferedPlaintext reports whether it extended the pending bytes without the socket.
// It must precede each wait, because the poller reports nothing for bytes that have left the kernel.
func (c *Conn) readBufferedPlaintext() bool {
	return c.tls != nil && c.tls.mayHavePlaintext && c.extendPending(func([]byte) (int, error) { return 0, errNoCiphertext }) == nil
}

// readPlaintext returns a positive count or an error. It calls readSocket only when no complete record is buffered.
func (s *tlsStream) readPlaintext(target []byte, readSocket func([]byte) (int, error)) (length int, err error) {
	for {
		if !s.mayHavePlaintext {
			if s.pipe.input, s.pipe.inputScratch, err = s.ciphertextReader.readIntoScratch(readSocket); err != nil {
				return 0, err
			}
		}
		count, err := s.session.Read(target[length:])
		length += count
		s.mayHavePlaintext = !errors.Is(err, errNoCiphertext)
		if !s.mayHavePlaintext {
			s.pipe.records.unreadCount = 0
		} else if err == nil && length < len(target) {
			// That read ended a record. After the last one, another would cost as much and find nothing.
			s.pipe.records.unreadCount--
			s.mayHavePlaintext = s.pipe.records.unreadCount > 0 || s.pipe.inputScratch != nil
		}
		switch {
		case err == nil && length < len(target) && s.mayHavePlaintext:
		case length > 0:
			return length, nil // The session repeats a permanent error.
		case s.mayHavePlaintext:
			return 0, err
		}
	}
}

// writeChunks is writeSocket, with encryption if the connection has TLS. Plaintext counts as
// written once the kernel has all of its ciphertext.
func (c *Conn) writeChunks(chunks [][]byte, mayBlock bool) (count int, err error) {
	s := c.tls
	if s == nil {
		return c.writeSocket(chunks, mayBlock)
	}
	usesScratch := s.unsent == nil
	if usesScratch {
		scratch := borrowScratch(estimateCiphertextBytes(chunks))
		defer scratch.returnToPool()
		s.pipe.moveOutput(scratch.bytes)
		s.unsentPlaintextBytes, err = s.encryptPrefix(chunks)
		if s.unsent = s.pipe.takeOutput(); err != nil {
			return 0, err
		}
	}
	count, err = c.writeSocket(append(s.writeVector[:0], s.unsent), mayBlock && !usesScratch)
	clear(s.writeVector[:])
	if s.unsent = s.unsent[count:]; len(s.unsent) == 0 {
		s.unsent = nil
		return s.unsentPlaintextBytes, err
	}
	if usesScratch {
		s.unsent = slices.Clone(s.unsent)
	}
	return 0, err
}

// estimateCiphertextBytes sizes the output of encryptPrefix. A low estimate costs an allocation.
func estimateCiphertextBytes(chunks [][]byte) (byteCount int) {
	const recordPlaintextBytes, recordOverheadBytes = 16 << 10, 22
	for _, chunk := range chunks {
		if byteCount += len(chunk) + (1+len(chunk)/recordPlaintextBytes)*recordOverheadBytes; byteCount >= maxScratchBytes {
			break
		}
	}
	return byteCount
}

func (s *tlsStream) encryptPrefix(chunks [][]byte) (length int, err error) {
	for _, chunk := range chunks {
		count, err := s.session.Write(chunk[:min(len(chunk), encryptionChunkBytes-length)])
		if length += count; err != nil || length == encryptionChunkBytes {
			return length, err
		}
	}
	return length, nil
}
