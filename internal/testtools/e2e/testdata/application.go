// This program uses the SDK from a module of its own. Its argument is an endpoints file.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"woodhaven.example/escrowdb/client"
)

func requireResult[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func main() {
	ctx, endpoints := context.Background(), requireResult(client.LoadEndpoints(os.Args[1]))
	ledger := requireResult(client.New(endpoints, client.Options{Region: "us", Timeout: time.Minute}))
	defer ledger.Close()
	requireResult(ledger.CreateAccount(ctx, "us.module-payer", "USD", 10000))
	requireResult(ledger.CreateAccount(ctx, "us.module-payee", "USD", 0))
	response := requireResult(ledger.Transfer(ctx, "us.module-payer", "us.module-payee", 1250))
	fmt.Printf("%v, balance %s\n", response.GetStatus(), requireResult(ledger.GetAccount(ctx, "us.module-payee")).GetBalance())
}
