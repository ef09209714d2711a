package dedup

// A large run is split into shardCount runs by the first bits of the hash, and each shard is
// merged by itself from then on. A merge of the oldest entries thus needs free space for one
// shard and not for the whole index, and a restart repeats no more than that.
const (
	shardBits  = 4
	shardCount = 1 << shardBits
)

// shard is allHashes, or one more than the first shardBits of its hashes.
type shard uint8

const allHashes shard = 0

// listOutputShards returns the shards of the runs that take entryCount entries of source.
func (x *Index) listOutputShards(source shard, entryCount int) []shard {
	return source.splitIf(entryCount >= minSplitTableCount*x.maxTableEntries)
}

// splitIf returns all shards if s is allHashes and isLarge, and otherwise s.
func (s shard) splitIf(isLarge bool) (shards []shard) {
	if s != allHashes || !isLarge {
		return []shard{s}
	}
	for prefix := range shard(shardCount) {
		shards = append(shards, prefix+1)
	}
	return shards
}

// localizeHash returns hash as the shard's runs store it: without the bits that they all share.
func (s shard) localizeHash(hash uint64) (local uint64, isMember bool) {
	if s == allHashes {
		return hash, true
	}
	return hash << shardBits, hash>>(64-shardBits) == uint64(s-1)
}

// getHashShare returns the share of all lookups that concern the shard.
func (s shard) getHashShare() float64 {
	if s == allHashes {
		return 1
	}
	return 1.0 / shardCount
}

func (s shard) getFirstHash() uint64 { return uint64(max(s, 1)-1) << (64 - shardBits) }

// selectEntries returns the shard's part of source, which may start before that part.
func (s shard) selectEntries(source entrySource) entrySource {
	if s == allHashes {
		return source
	}
	return &shardSource{shard: s, source: source}
}

type shardSource struct {
	shard  shard
	source entrySource
	read   []entry
}

func (s *shardSource) appendNext(buffer []entry) (_ []entry, err error) {
	for initialLength := len(buffer); len(buffer) == initialLength; {
		if s.read, err = s.source.appendNext(s.read[:0]); len(s.read) == 0 {
			return buffer, err
		}
		for _, current := range s.read {
			if local, isMember := s.shard.localizeHash(current.hash); isMember {
				buffer = append(buffer, entry{hash: local, offset: current.offset})
			} else if current.hash > s.shard.getFirstHash() {
				return buffer, nil
			}
		}
	}
	return buffer, nil
}
