package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"

	escrowdbv1 "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func Example() {
	endpoints, err := client.LoadEndpoints("data/application-endpoints.json")
	if err != nil {
		log.Fatal(err)
	}
	ledger, err := client.New(endpoints, client.Options{Region: "us"})
	if err != nil {
		log.Fatal(err)
	}
	defer ledger.Close()

	response, err := ledger.Transfer(context.Background(), "us.alice", "eu.bob", 1250)
	var unknown *client.UnknownOutcomeError
	switch {
	case errors.As(err, &unknown):
		fmt.Println("repeat the call with client.WithID:", unknown.ID)
	case errors.Is(err, client.ErrRefused):
		fmt.Println("refused:", response.GetReason())
	case err != nil:
		fmt.Println("not executed:", err)
	default:
		fmt.Println("confirmed:", response.GetId())
	}
}

func ExampleClient_Submit() {
	endpoints, err := client.LoadEndpoints("data/application-endpoints.json")
	if err != nil {
		log.Fatal(err)
	}
	ledger, err := client.New(endpoints, client.Options{Region: "us"})
	if err != nil {
		log.Fatal(err)
	}
	defer ledger.Close()

	var operations []*escrowdbv1.Operation
	for _, payee := range []string{"us.carol", "eu.bob"} {
		transfer := &escrowdbv1.TransferRequest{AccountId: "us.payroll", Id: "us.2027-01." + payee, To: payee, Amount: 250000}
		operations = append(operations, &escrowdbv1.Operation{Request: &escrowdbv1.Operation_Transfer{Transfer: transfer}})
	}
	results, errs := make([]*escrowdbv1.Result, len(operations)), make([]error, len(operations))
	var pending sync.WaitGroup
	pending.Add(len(operations))
	ledger.Submit(context.Background(), operations, client.SubmitOptions{}, func(index int, result *escrowdbv1.Result, err error) {
		results[index], errs[index] = result, err
		pending.Done()
	})
	pending.Wait()
	fmt.Println(results, errors.Join(errs...))
}
