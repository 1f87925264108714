package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage/archive"
)

// findDeletedObject returns the name of the first object of a section in a segment of us that the leader has deleted.
func (f *archiveFixture) findDeletedObject(number int, section archive.Section) string {
	history := f.getLeaderLedger(regionUS).History
	require.Less(f.t, number, history.GetArchiveProgress().DeletedCount)
	segment, err := history.DescribeSegment(number)
	require.NoError(f.t, err)
	name := archive.ObjectID{Location: segment.SelectSection(section)}.GetName()
	require.NotEmpty(f.t, f.regions[regionUS].store.objects[name], name)
	return name
}

func TestUnreadableObjectIsRepairedWithoutItsParity(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	store := f.regions[regionUS].store
	store.unreadable = map[string]bool{}
	expected, number := map[string][]byte{}, 1
	for _, section := range []archive.Section{archive.SectionStreams, archive.SectionLocal} {
		// Each element says whether the object, and its parity, is unreadable instead of missing.
		for _, faults := range [][2]bool{{true, false}, {false, true}, {true, true}} {
			for index, name := range []string{f.findDeletedObject(number, section), f.findDeletedObject(number, section.GetParity())} {
				expected[name] = store.objects[name]
				if delete(store.objects, name); faults[index] {
					store.unreadable[name] = false
				}
			}
			number++
		}
	}
	f.runFor(30 * time.Second)
	require.Empty(t, store.unreadable)
	for name, content := range expected {
		require.Equal(t, content, store.objects[name], name)
	}
}

func TestObjectThatStaysUnreadableRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	name := f.findDeletedObject(1, archive.SectionStreams)
	f.regions[regionUS].store.unreadable = map[string]bool{name: true}
	f.runFor(20 * time.Second)
	var alarms []string
	for _, target := range f.listReplicas(regionUS) {
		alarms = append(alarms, target.getStatus().Alarms...)
	}
	require.Contains(t, strings.Join(alarms, "\n"), name+" of the archive is damaged or missing, and its repair keeps failing")
}

func TestUnreadablePartOfAMirrorDoesNotStopItsScrub(t *testing.T) {
	t.Parallel()
	for _, isPermanent := range []bool{false, true} {
		t.Run(fmt.Sprint("isPermanent=", isPermanent), func(t *testing.T) {
			t.Parallel()
			f := startArchiveFixtureWith(t, useRegions(2))
			store := f.regions[regionEU].store
			getPartName := func(number int) string {
				segment, err := f.getLeaderLedger(regionUS).History.DescribeSegment(number)
				require.NoError(t, err)
				return segment.ListMirrorParts()[0].GetMirrorName(regionUS)
			}
			store.unreadable = map[string]bool{getPartName(1): isPermanent}
			f.runFor(30 * time.Second)
			require.Equal(t, isPermanent, len(store.unreadable) > 0)
			require.NotEmpty(t, store.objects[getPartName(3)])
			delete(store.objects, getPartName(3))
			f.runFor(time.Minute)
			f.requireCompleteMirror()
		})
	}
}

func TestUnreadableSegmentIsRepaired(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	store := f.regions[regionUS].store
	store.unreadable = map[string]bool{}
	for name := range store.objects {
		if strings.HasPrefix(name, "shard-0/00000001-") {
			store.unreadable[name] = false
		}
	}
	require.Contains(t, store.unreadable, f.findDeletedObject(1, archive.SectionStreams))
	f.runFor(20 * time.Second)
	require.Empty(t, store.unreadable)
}
