package sim

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"woodhaven.example/escrowdb/internal/storage/archive"
)

// objectDamage tracks which uploads of a store can take damage that the region must be able to repair.
type objectDamage struct {
	// names has the objects of segments, in the order of their first write.
	names []string
	// spared has the uploads that have been damaged or rewritten.
	spared map[string]bool
	// originals has the content of the damaged objects.
	originals map[string][]byte
}

// splitObjectName returns the part of name that identifies an upload, and the object's section, which is 0 outside a segment.
func splitObjectName(name string) (upload string, section archive.Section) {
	parts := strings.Split(name, "-") // "shard", "SHARD/NUMBER", the upload ID, the section and the index
	if len(parts) != 5 {
		return name, 0
	}
	number, _ := strconv.Atoi(parts[3])
	return strings.Join(parts[:3], "-"), archive.Section(number)
}

// observePut is called before an object is written.
func (o *objectStore) observePut(name string) {
	// The content before the damage may be that of an attempt that the store had already damaged.
	delete(o.damage.originals, name)
	upload, section := splitObjectName(name)
	if _, exists := o.objects[name]; exists {
		o.damage.spared[upload] = true
	} else if section != 0 {
		o.damage.names = append(o.damage.names, name)
	}
}

// damageObject deletes, truncates or changes an object.
func (o *objectStore) damageObject(name string) {
	if original, exists := o.objects[name]; exists {
		o.damage.originals[name] = original
		if o.objects[name] = o.damageCopy(original); o.random.drawChance(0.5) {
			delete(o.objects, name)
		}
	}
}

// damageUpload damages an object of a random upload. With needsPeer, it damages all of its streams and their parity instead.
func (o *objectStore) damageUpload(needsPeer bool) {
	if len(o.damage.names) == 0 {
		return
	}
	drawn := drawElement(o.random, o.damage.names...)
	upload, _ := splitObjectName(drawn)
	if o.damage.spared[upload] {
		return
	}
	o.damage.spared[upload] = true
	for _, name := range o.damage.names {
		if !strings.HasPrefix(name, upload) {
			continue
		}
		_, section := splitObjectName(name)
		if isStream := section == archive.SectionStreams || section == archive.SectionStreams.GetParity(); (needsPeer && isStream) || (!needsPeer && name == drawn) {
			o.damageObject(name)
		}
	}
}

// undoObjectDamage precedes the loss of a region, whose copy a repair may need.
func (s *simulation) undoObjectDamage() {
	for _, home := range s.regions {
		if home.store != nil {
			for _, name := range slices.Sorted(maps.Keys(home.store.damage.originals)) {
				home.store.objects[name] = home.store.damage.originals[name]
			}
		}
	}
}
