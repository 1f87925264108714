package router

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// Below version.V4, a shard's leader in any region may be of a release that neither lists freezes nor lifts only one.

// repeatUnfreeze submits an unfreeze only if its ID was decided before, since such a leader would lift every freeze.
func (r *Router) repeatUnfreeze(request *wire.Request, deadline time.Duration, index int, done responseHandler) {
	shard := r.turn.GetShard(request.Account)
	lookup := &wire.Request{Operation: wire.Operation_GET_PAYMENT, Account: request.Account, PaymentId: request.PaymentId}
	r.callShard(shard, lookup, deadline, index, func(index int, found *wire.Response) {
		if found.Code != wire.Code_OK {
			done(index, newVersionFailure("a new unfreeze"))
			return
		}
		r.callShard(shard, request, deadline, index, func(index int, response *wire.Response) {
			// Such a leader lists them only in the payment. A replay would take the empty list to mean that nothing was lifted.
			if response.Code == wire.Code_OK {
				response.LiftedFreezeIds = found.Payment.GetLiftedFreezeIds()
			}
			done(index, response)
		})
	})
}

// requireListedFreezes returns a handler that does not pass on a frozen account without its freezes.
func requireListedFreezes(done responseHandler) responseHandler {
	return func(index int, response *wire.Response) {
		if slices.ContainsFunc(response.Accounts, func(account *wire.AccountState) bool { return account.Frozen && len(account.Freezes) == 0 }) {
			response = newVersionFailure("listing an account's freezes under a leader of an earlier release")
		}
		done(index, response)
	}
}

func newVersionFailure(feature string) *wire.Response {
	return wire.NewFailure(wire.Code_UNAVAILABLE, version.Require(version.Negotiated, version.V4, feature).Error())
}
