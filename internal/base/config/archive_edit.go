package config

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/base/version"
)

// CheckArchiveFileEdit returns an error if content, the file of a node that runs c, has an edit of the archive below version.V5. One stamp
// covers all its settings there, so only a command that has asked a majority of the nodes can change one without reverting another.
func (c *Cluster) CheckArchiveFileEdit(content []byte) error {
	edited, err := parseFile(content)
	if err != nil || c.Archive == nil || edited.Archive == nil || max(c.GetClusterVersion(), edited.GetClusterVersion()) >= version.V5 {
		return err
	}
	if digest := hashValues(edited.Archive); digest != edited.ArchiveStamp.Digest && digest != hashValues(c.Archive) {
		return fmt.Errorf("archive was edited, which before cluster version %d can revert a concurrent change; use `escrowdb cluster archive`", version.V5)
	}
	return nil
}
