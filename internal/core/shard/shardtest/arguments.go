package shardtest

import (
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

func (s *Scenario) getValues(key string) []string {
	index := slices.IndexFunc(s.Command.CmdArgs, func(argument datadriven.CmdArg) bool { return argument.Key == key })
	require.GreaterOrEqual(s.T, index, 0, "%s: argument %q is missing", s.Command.Pos, key)
	return s.Command.CmdArgs[index].Vals
}

// GetString returns a required argument of the command.
func (s *Scenario) GetString(key string) (value string) {
	s.Command.ScanArgs(s.T, key, &value)
	return value
}

// GetIntegers returns a required list argument.
func (s *Scenario) GetIntegers(key string) (values []int64) {
	for _, text := range s.getValues(key) {
		value, err := strconv.ParseInt(text, 10, 64)
		require.NoError(s.T, err, s.Command.Pos)
		values = append(values, value)
	}
	return values
}

// GetInteger returns a required integer argument.
func (s *Scenario) GetInteger(key string) (value int64) {
	s.Command.ScanArgs(s.T, key, &value)
	return value
}

// GetDuration returns a required duration argument.
func (s *Scenario) GetDuration(key string) time.Duration {
	value, err := time.ParseDuration(s.GetString(key))
	require.NoError(s.T, err, s.Command.Pos)
	return value
}

// GetRegion returns the index of the region that a required argument names.
func (s *Scenario) GetRegion(key string) int { return s.parseRegion(s.GetString(key)) }

func (s *Scenario) parseRegion(name string) int {
	require.Contains(s.T, RegionNames, name, s.Command.Pos)
	return slices.Index(RegionNames, name)
}

// GetRandomID returns the nonce or call ID whose number in the output is a required argument.
func (s *Scenario) GetRandomID(key string) uint64 {
	number := int(s.GetInteger(key))
	require.LessOrEqual(s.T, number, len(s.randomIDs), "%s: %s=%d was not sent", s.Command.Pos, key, number)
	return s.randomIDs[number-1]
}
