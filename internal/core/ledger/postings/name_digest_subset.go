package postings

import "slices"

// maxSubsetSteps bounds the search in one bucket. It suffices for three names among about 2,000 candidates.
const maxSubsetSteps = 1 << 22

// HasAddedNames is HasNames, but ignores a bucket that has only the removals of names that were never added.
func (d *NameDigest) HasAddedNames() bool {
	return !d.OmitsBuckets && slices.ContainsFunc(d.buckets[:], func(bucket digestBucket) bool { return bucket.count > 0 })
}

// IsSubsetOf returns true only if names has every name of d, at least as often as d has it.
func (d *NameDigest) IsSubsetOf(names []Name) bool {
	var elements [len(d.buckets)][]uint64
	for index := range names {
		hash := computeDigestHash(&names[index])
		elements[getBucketIndex(hash)] = append(elements[getBucketIndex(hash)], newDigestElement(hash))
	}
	for index, bucket := range d.buckets {
		if bucket.count > 0 && !bucket.isSubsetOf(elements[index]) {
			return false
		}
	}
	return !d.OmitsBuckets
}

// HasPayments returns true only if the payments of d are all those with the checksums required, and some of those with optional.
func (d *NameDigest) HasPayments(required, optional []uint64) bool {
	remainder := digestBucket{d.PaymentCount - int64(len(required)), d.PaymentChecksum}
	for _, checksum := range required {
		remainder.sum -= checksum
	}
	return remainder.isSubsetOf(optional)
}

func (b digestBucket) isSubsetOf(elements []uint64) bool {
	slices.Sort(elements)
	complement := digestBucket{int64(len(elements)) - b.count, -b.sum}
	for _, element := range elements {
		complement.sum += element
	}
	if complement.count < b.count {
		b = complement
	}
	return b.count >= 0 && b.searchSubset(elements, new(maxSubsetSteps))
}

// searchSubset reports whether b.count of the sorted elements add up to b.sum. It returns false once it has taken *budget steps.
func (b digestBucket) searchSubset(elements []uint64, budget *int) bool {
	switch *budget--; b.count {
	case 0:
		return b.sum == 0
	case 1:
		_, found := slices.BinarySearch(elements, b.sum)
		return found
	}
	for index, element := range elements {
		if *budget <= 0 {
			break
		}
		if (index == 0 || element != elements[index-1]) && (digestBucket{b.count - 1, b.sum - element}).searchSubset(elements[index+1:], budget) {
			return true
		}
	}
	return false
}
