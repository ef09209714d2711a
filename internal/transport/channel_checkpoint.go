package transport

// ChannelCheckpoint lets a voter copy another's request ID index and replicated state.
const ChannelCheckpoint Channel = 33
