package replica

import "time"

// UpdateAdmission is router.Router.UpdateAdmission.
func (h *Host) UpdateAdmission(queueDelay time.Duration) (limit int, writeLatency time.Duration) {
	return h.router.UpdateAdmission(queueDelay)
}
