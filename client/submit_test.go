package client_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func TestSubmitRejectsAMessageThatIsListedTwice(t *testing.T) {
	ledger, _, _ := startNodeOfVersion5(t)
	newOperation := func(deposit *pb.DepositRequest) *pb.Operation {
		return &pb.Operation{Request: &pb.Operation_Deposit{Deposit: deposit}}
	}
	deposit := &pb.DepositRequest{AccountId: "us.a", Amount: 1}
	listedTwice, withID := newOperation(deposit), newOperation(&pb.DepositRequest{AccountId: "us.a", Id: "us.given", Amount: 1})
	operations := []*pb.Operation{listedTwice, withID, listedTwice, newOperation(deposit), newOperation(&pb.DepositRequest{AccountId: "us.a", Amount: 1})}
	errs := make([]error, len(operations))
	var pending sync.WaitGroup
	pending.Add(len(operations))
	ledger.Submit(t.Context(), operations, client.SubmitOptions{}, func(index int, _ *pb.Result, err error) {
		errs[index] = err
		pending.Done()
	})
	pending.Wait()
	for index, err := range errs {
		if index == 2 || index == 3 {
			require.ErrorIs(t, err, client.ErrInvalid)
			require.ErrorContains(t, err, "the same message as operations[0]")
		} else {
			require.NoError(t, err, index)
		}
	}
}
