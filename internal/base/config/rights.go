package config

import (
	"fmt"
	"slices"
)

// RightsPolicy names a placement policy of internal/core/rights. The empty name stands for RightsDemand.
type RightsPolicy string

// The placement policies. rights.New says when to choose each.
const (
	RightsDemand    RightsPolicy = "demand"
	RightsEven      RightsPolicy = "even"
	RightsHome      RightsPolicy = "home"
	RightsShortfall RightsPolicy = "shortfall"
	RightsThreshold RightsPolicy = "threshold"
)

// ListRightsPolicies returns every policy, the default first.
func ListRightsPolicies() []RightsPolicy {
	return []RightsPolicy{RightsDemand, RightsEven, RightsHome, RightsShortfall, RightsThreshold}
}

// Validate checks that p is empty or names a policy.
func (p RightsPolicy) Validate() error {
	if p != "" && !slices.Contains(ListRightsPolicies(), p) {
		return fmt.Errorf("rights_policy is %q, expected one of %q", p, ListRightsPolicies())
	}
	return nil
}
