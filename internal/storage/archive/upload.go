package archive

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"
)

const (
	// maxPendingObjects bounds the memory and the requests of an Upload.
	maxPendingObjects = 4
	// RetryDelay is the wait after a failed request.
	RetryDelay = 250 * time.Millisecond
)

// Upload stores the bytes of one section. It reads every object back, and repeats it until that returns the same bytes.
type Upload struct {
	store Store
	// page is the page at the end of buffer, which holds the current object.
	page     pageID
	buffer   []byte
	isClosed bool
	// pendingCount objects are not verified. Those in failed wait until retryTime.
	pendingCount int
	failed       []object
	retryTime    time.Duration
	// isFailing means that the last attempt failed. healthyTime is that of the last Tick before which none had.
	isFailing   bool
	healthyTime time.Duration
	// comparison is nil unless the store should already have the objects.
	comparison *Comparison
}

type object struct {
	firstPage pageID
	data      []byte
}

// NewUpload returns an Upload without content.
func NewUpload(store Store, location Location) *Upload {
	return &Upload{store: store, page: pageID{Location: location}}
}

// HasRoom reports whether the caller should append more.
func (u *Upload) HasRoom() bool { return !u.isClosed && u.pendingCount < maxPendingObjects }

// IsVerified reports whether the store has returned the whole content.
func (u *Upload) IsVerified() bool { return u.isClosed && u.pendingCount == 0 }

// Append copies data to the end of the section.
func (u *Upload) Append(data []byte) {
	for len(data) > 0 {
		count := min(len(data), pagePayloadSize-len(u.buffer)%PageSize)
		if u.buffer, data = append(u.buffer, data[:count]...), data[count:]; len(u.buffer)%PageSize == pagePayloadSize {
			u.buffer = slices.Grow(u.buffer, MaxObjectSize-len(u.buffer))
			u.finishPage()
		}
		if len(u.buffer) == MaxObjectSize {
			u.finishObject()
		}
	}
}

// Close ends the section.
func (u *Upload) Close() {
	if len(u.buffer)%PageSize > 0 {
		u.finishPage()
	}
	if u.isClosed = true; len(u.buffer) > 0 {
		u.finishObject()
	}
}

func (u *Upload) finishPage() {
	u.buffer = binary.LittleEndian.AppendUint32(u.buffer, u.page.computeChecksum(u.buffer[len(u.buffer)/PageSize*PageSize:]))
	u.page.index++
}

func (u *Upload) finishObject() {
	u.pendingCount++
	u.putObject(object{pageID{u.page.Location, u.page.index - 1}.getObject().getFirstPage(), u.buffer})
	u.buffer = nil
}

func (u *Upload) putObject(o object) {
	if u.comparison != nil {
		u.compareObject(o)
	} else {
		u.writeObject(o)
	}
}

func (u *Upload) writeObject(o object) {
	name := o.firstPage.getObjectName()
	u.store.PutObject(name, o.data, func(err error) {
		if err != nil {
			u.finishAttempt(o, false)
			return
		}
		if u.comparison != nil {
			u.comparison.WrittenCount++
		}
		u.store.GetRange(name, 0, MaxObjectSize, func(data []byte, err error) { u.finishAttempt(o, err == nil && bytes.Equal(data, o.data)) })
	})
}

func (u *Upload) finishAttempt(o object, isVerified bool) {
	if u.isFailing = !isVerified; isVerified {
		u.pendingCount--
	} else {
		u.failed = append(u.failed, o)
	}
}

// Tick repeats the failed objects. It returns for how long all attempts have failed.
func (u *Upload) Tick(now time.Duration) time.Duration {
	if !u.isFailing || u.healthyTime == 0 {
		u.healthyTime = now
	}
	if len(u.failed) == 0 || now >= u.retryTime {
		for _, o := range u.failed {
			u.putObject(o)
		}
		u.failed, u.retryTime = nil, now+RetryDelay
	}
	return now - u.healthyTime
}
