package event

// From feature level 4, an append's payload may be followed by padding: the payloads of duplicates that their sender has compressed
// in one frame with it. Removing them would take another compression of the frame. See journal/decisions/padding.md.
//
// The append's payload length in the directory includes the padding, and its content hash does not. The entry before
// it has no request ID and no events, the content hash paddingKind, and the padding's length as its payload length.
//
// Released clients skip that entry, and ignore what follows an append's topic runs. An append without a topic
// has no runs, so they would read its padding as one. It therefore gets none.
const paddingKind ContentHash = 5

// maxPaddingDivisor bounds the share of a frame that duplicates may waste.
const maxPaddingDivisor = 8

type padding struct{ appendIndex, length int }
