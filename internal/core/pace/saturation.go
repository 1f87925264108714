package pace

// A leader has no CPU time to spare from saturatedUtilization, and delays all traffic that no local payment waits for.
const unsaturatedUtilization, saturatedUtilization = 0.68, 0.78

// GetSaturation returns where the utilization lies between those two, from 0 to 1. It takes the sample that ObserveUtilization has just
// smoothed, and follows a rise at once, since payments are late meanwhile.
func (m *LoadMeter) GetSaturation(lastUtilization float64) float64 {
	return getPressure(max(m.utilization, lastUtilization), unsaturatedUtilization, saturatedUtilization)
}
