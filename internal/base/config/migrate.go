package config

// migrateFromFormat1 converts a file that has one version for all regions, and no record of revoked tokens. Join
// versions, restores and node disks refer to that version, so every region continues from it.
func (c *Cluster) migrateFromFormat1() {
	c.MigratedVersion = c.Version
	for index := range c.Regions {
		c.Regions[index].Version = c.Version
	}
	for index := range c.Tokens {
		c.Tokens[index].IsMigrated = true
	}
}
