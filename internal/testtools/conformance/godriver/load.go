package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/conformance"
)

const (
	onTimeLimit = 30 * time.Millisecond
	readDelay   = 100 * time.Millisecond
)

// loadSamples has the results of the measured payments.
type loadSamples struct {
	mutex           sync.Mutex
	lags, latencies []time.Duration
	errorCount      int
}

func runLoad(ctx context.Context, command *conformance.Command) (*conformance.LoadReport, error) {
	endpoints, err := client.LoadEndpoints(command.Endpoints)
	if err != nil {
		return nil, err
	}
	var running errgroup.Group
	clients := make([]*client.Client, command.ClientCount)
	for index := range clients {
		if clients[index], err = client.New(endpoints, client.Options{Region: command.Region}); err != nil {
			return nil, err
		}
		defer clients[index].Close()
		running.Go(func() error {
			_, err := clients[index].GetAccount(ctx, command.AccountPrefix+"0")
			return err
		})
	}
	if err := running.Wait(); err != nil {
		return nil, err
	}
	var payments sync.WaitGroup
	var warmup, measured loadSamples
	startTime := time.Now().Add(time.Duration(command.WarmupMs) * time.Millisecond)
	endTime := startTime.Add(time.Duration(command.DurationMs) * time.Millisecond)
	for next := time.Now(); next.Before(endTime); next = next.Add(time.Duration(rand.ExpFloat64() / command.Rate * float64(time.Second))) {
		samples, scheduledTime := &measured, next
		if time.Sleep(time.Until(next)); next.Before(startTime) {
			samples = &warmup
		}
		payments.Go(func() { samples.runPayment(ctx, clients[rand.N(len(clients))], command.Load, scheduledTime) })
	}
	payments.Wait()
	slices.Sort(measured.lags)
	slices.Sort(measured.latencies)
	onTimeCount, _ := slices.BinarySearch(measured.latencies, onTimeLimit+1)
	return &conformance.LoadReport{
		PaymentCount: len(measured.lags), OnTimeCount: onTimeCount, ErrorCount: measured.errorCount,
		P50Ms: getQuantileMs(measured.latencies, 0.5), P99Ms: getQuantileMs(measured.latencies, 0.99), LagP99Ms: getQuantileMs(measured.lags, 0.99),
	}, nil
}

func (s *loadSamples) runPayment(ctx context.Context, ledger *client.Client, load *conformance.Load, scheduledTime time.Time) {
	payerIndex, lag := rand.N(load.AccountCount), time.Since(scheduledTime)
	payer := load.AccountPrefix + strconv.Itoa(payerIndex)
	response, err := ledger.Transfer(ctx, payer, load.AccountPrefix+strconv.Itoa((payerIndex+1+rand.N(load.AccountCount-1))%load.AccountCount), 1)
	latency, isConfirmed := time.Since(scheduledTime), err == nil
	if isConfirmed {
		time.Sleep(readDelay)
		_, err = ledger.GetAccount(ctx, payer, client.WithConsistencyToken(response.ConsistencyToken))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lags = append(s.lags, lag); isConfirmed {
		s.latencies = append(s.latencies, latency)
	}
	if err != nil {
		s.errorCount++
	}
}

func getQuantileMs(sorted []time.Duration, fraction float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(float64(len(sorted))*fraction)].Seconds() * 1000
}
