package storage

import "slices"

// getChecksum is a term of a sum over entries. A change of the hash or of the value changes it.
func (e indexEntry) getChecksum() uint64 { return e.hash + e.value*filterMultiplier }

// verifyFlush fails if a drained flush has not written what was inserted. The checksums of its blocks would hide that damage for good.
func (b *runBuild) verifyFlush() error {
	if b.table == nil || b.writtenChecksum == b.table.checksum {
		return nil
	}
	return &DamageError{Name: b.output.name, cause: newCorruptError("its memtable has checksum %#x, expected %#x", b.writtenChecksum, b.table.checksum)}
}

// VerifyEntry returns a DamageError unless Find returns value for key. It does not count as a probe, so it causes no merge. It leaves
// a block with a bad checksum to the scrub, since no lookup can get a wrong result from that.
func (x *Index) VerifyEntry(key IndexKey, value uint64) error {
	values, err := x.findValues(key, nil, 0)
	if FindDamage(err) != nil {
		return nil
	}
	if err != nil || slices.Contains(values, value) {
		return err
	}
	return &DamageError{Name: x.prefix, cause: newCorruptError("it lacks value %d under hash %#x", value, key.Hash)}
}
