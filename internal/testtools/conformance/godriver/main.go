// Command godriver is the conformance suite's driver for the Go SDK.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"sync"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/conformance"
)

// openClients maps names to values of type *openClient.
var openClients sync.Map

type openClient struct {
	*client.Client
	endpoints *client.Endpoints
	record    *os.File
}

func main() {
	var outputMutex sync.Mutex
	for input, output := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout); ; {
		command := new(conformance.Command)
		if err := input.Decode(command); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		go func() {
			reply := &conformance.Reply{Tag: command.Tag}
			if err := runCommand(context.Background(), command, reply); err != nil {
				reply = &conformance.Reply{Tag: command.Tag, Error: describeError(err)}
			}
			outputMutex.Lock()
			defer outputMutex.Unlock()
			if err := output.Encode(reply); err != nil {
				log.Fatal(err)
			}
		}()
	}
}

func runCommand(ctx context.Context, command *conformance.Command, reply *conformance.Reply) (err error) {
	switch command.Command {
	case "open":
		return addClient(command)
	case "merge_tokens":
		reply.Token, err = client.MergeTokens(command.Tokens...)
		return err
	case "load":
		reply.LoadReport, err = runLoad(ctx, command)
		return err
	}
	value, isOpen := openClients.Load(command.Client)
	if !isOpen {
		return fmt.Errorf("client %q is not open", command.Client)
	}
	ledger := value.(*openClient)
	switch command.Command {
	case "close":
		openClients.Delete(command.Client)
		if err = ledger.Close(); ledger.record != nil {
			err = errors.Join(err, ledger.record.Close())
		}
		return err
	case "state":
		err = ledger.MergeConsistencyToken(command.MergeToken)
		reply.Token, reply.Region = ledger.GetConsistencyToken(), ledger.GetCurrentRegion()
		return err
	case "call", "list":
		return ledger.runCall(ctx, command, reply)
	default:
		return fmt.Errorf("command %q is unknown", command.Command)
	}
}

func addClient(command *conformance.Command) (err error) {
	opened, options := new(openClient), client.Options{Region: command.Region, FailoverRegions: command.FailoverRegions, DisableLeaderRouting: command.GatewaysOnly}
	if opened.endpoints, err = client.LoadEndpoints(command.Endpoints); err != nil {
		return err
	}
	if command.Record != "" {
		if opened.record, err = os.OpenFile(command.Record, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
			return err
		}
		options.Record = opened.record
	}
	if opened.Client, err = client.New(opened.endpoints, options); err == nil {
		openClients.Store(command.Client, opened)
	}
	return err
}

func describeError(err error) *conformance.Error {
	if refusal, isRefusal := errors.AsType[*client.RefusedError](err); isRefusal {
		return &conformance.Error{Kind: "refused", Message: err.Error(), ID: refusal.ID, Reason: refusal.Reason.String()}
	}
	if unknown, isUnknown := errors.AsType[*client.UnknownOutcomeError](err); isUnknown {
		return &conformance.Error{Kind: "unknown_outcome", Message: err.Error(), ID: unknown.ID}
	}
	for kind, target := range map[string]error{
		"unavailable": client.ErrUnavailable, "invalid": client.ErrInvalid, "conflict": client.ErrConflict, "not_found": client.ErrNotFound,
		"unauthorized": client.ErrUnauthorized, "restored": client.ErrRestored, "record": client.ErrRecord,
	} {
		if errors.Is(err, target) {
			return &conformance.Error{Kind: kind, Message: err.Error(), RewindCursor: client.GetErrorDetails(err).GetRewind().GetCursor()}
		}
	}
	return &conformance.Error{Kind: "other", Message: err.Error()}
}
