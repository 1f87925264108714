package config

import "time"

// createTimeLayout is the prefix of a cluster ID. The IDs of cluster versions up to 3 lack it.
const createTimeLayout = "20060102-150405-"

// FormatClusterID returns the ID of a cluster that is created at createTime. suffix makes it unique.
func FormatClusterID(createTime time.Time, suffix string) string {
	return createTime.UTC().Format(createTimeLayout) + suffix
}

// GetCreateTime returns the createTime of FormatClusterID, rounded down to a second, and whether the ID has one.
func (c *Cluster) GetCreateTime() (time.Time, bool) {
	createTime, err := time.Parse(createTimeLayout, c.ID[:min(len(c.ID), len(createTimeLayout))])
	return createTime, err == nil
}
