package wire

// IsWrite reports whether the request opens an account or makes a payment.
func (r *Request) IsWrite() bool {
	return r.Operation == Operation_OPEN || r.PaymentId != "" && r.Operation != Operation_GET_PAYMENT
}

// IsFreezeChange reports whether the request is a freeze or an unfreeze.
func (r *Request) IsFreezeChange() bool {
	return r.Operation == Operation_FREEZE || r.Operation == Operation_UNFREEZE
}
