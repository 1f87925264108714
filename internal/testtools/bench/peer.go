package bench

import (
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

const (
	maxPartCount = 1000
	// protocolVersion changes with the messages below and with the checker's export format.
	protocolVersion  = 7
	clockSampleCount = 8
)

// peerKeepAlive outlasts a partition of ten minutes between a generator and the collector.
var peerKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: time.Minute, Count: 12}

// PartOptions makes a process one of several generators of a run. The zero value selects a single generator.
//
// Part 0 is the collector. Every other part connects to it, and they exchange gob messages in a fixed order:
//
//	part -> collector: introduction     collector -> part: assignment
//	part -> collector: accounts opened  collector -> part: accounts replicated
//	part -> collector: clients ready    collector -> part: clock samples, start time
//	part -> collector: load drained     collector -> part: clock samples
//	part -> collector: record header, measurements, payments by second, record chunks
//	collector -> part: record received
//
// Messages carry only data. What a process does is fixed by its own options, which must agree with the collector's.
type PartOptions struct {
	Index, Count int
	// CollectorAddress is the host:port on which part 0 listens.
	CollectorAddress string
	// Region limits this part to the payments that arrive in one region. If one part sets it, all with load must.
	Region string
	// CollectOnly makes part 0 send no load.
	CollectOnly bool
}

func (o *PartOptions) validate(regions []string) error {
	switch {
	case *o == PartOptions{}:
	case o.Count < 2 || o.Count > maxPartCount || o.Index < 0 || o.Index >= o.Count:
		return fmt.Errorf("part is %d/%d, expected INDEX/COUNT with COUNT 2 to %d and INDEX below COUNT", o.Index, o.Count, maxPartCount)
	case o.CollectorAddress == "":
		return errors.New("collector is empty, expected the host:port of part 0")
	case o.Region != "" && !slices.Contains(regions, o.Region):
		return fmt.Errorf("region is %q, expected one of %v", o.Region, regions)
	case o.CollectOnly && (o.Index != 0 || o.Region != ""):
		return fmt.Errorf("collect-only is set with part %d and region %q, expected part 0 and no region", o.Index, o.Region)
	}
	return nil
}

// introduction is a part's first message.
type introduction struct {
	Index       int
	Region      string
	Fingerprint [sha256.Size]byte
}

// computeFingerprint hashes what all parts must agree on. It includes the API token, so that a process without the
// endpoints file cannot join.
func (r *run) computeFingerprint() ([sha256.Size]byte, error) {
	encoded, err := json.Marshal([]any{
		protocolVersion, r.Endpoints.Token, r.regions, r.Spec, r.AccountCount, r.Rate, r.Surge, r.Duration, r.Interface, r.Part.Count,
		r.AllowPendingCredits, r.readsInSession(), r.ReuseAccounts, r.ClientOptions,
	})
	return sha256.Sum256(encoded), err
}

// assignment is a part's share of the run.
type assignment struct {
	// Rejection, if not empty, is why the part cannot join.
	Rejection         string
	Seed, AccountSeed uint64
	AccountPrefix     string
	ShardCount        int
	// Part has a Count of 0 for a process without load.
	Part workload.Part
}

// measurements is a part's loadMetrics, without the payments.
type measurements struct {
	UnknownAttemptCount, ReadErrorCount int
	UnsentAttemptCount                  int
	GeneratorLag, ReadLatency           *hdrhistogram.Snapshot
	CPUTime                             time.Duration
	StageSamples                        []stageSample
}

// encodedSecond is a secondMetrics. A payment is packed as its latency, class and flags, from the high bits down.
type encodedSecond struct {
	Payments []uint64
	// Shards has the startMillisecond of each payment above its shard.
	Shards         []uint32
	FirstWrite     checker.WriteIndex
	ConfirmedCount int
}

// peerConnection is the connection between the collector and one other part.
type peerConnection struct {
	introduction
	socket  net.Conn
	encoder *gob.Encoder
	decoder *gob.Decoder
	// offset converts the part's times to the collector's. Only the collector knows it.
	offset checker.ClockOffset
}

// newPeerConnection closes socket when ctx ends.
func newPeerConnection(ctx context.Context, socket net.Conn) *peerConnection {
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return &peerConnection{socket: socket, encoder: gob.NewEncoder(socket), decoder: gob.NewDecoder(socket)}
}

func (p *peerConnection) sendMessage(message any) error {
	if err := p.encoder.Encode(message); err != nil {
		return fmt.Errorf("send to %s: %w", p.socket.RemoteAddr(), err)
	}
	return nil
}

func (p *peerConnection) receiveMessage(message any) error {
	if err := p.decoder.Decode(message); err != nil {
		return fmt.Errorf("receive from %s, whose output may state the cause: %w", p.socket.RemoteAddr(), err)
	}
	return nil
}

// A signal is a message whose only content is its position in the protocol.
func (p *peerConnection) sendSignal() error    { return p.sendMessage(true) }
func (p *peerConnection) receiveSignal() error { return p.receiveMessage(new(bool)) }

// measureClockOffset intersects several round trips. The part reads its clock between the request and the reply, so
// the bounds hold whatever the delay in each direction.
func (p *peerConnection) measureClockOffset(local clock) (checker.ClockOffset, error) {
	offset := checker.ClockOffset{Min: math.MinInt64, Max: math.MaxInt64}
	for range clockSampleCount {
		var remoteTime time.Duration
		sentAt := local.Now()
		if err := p.sendSignal(); err != nil {
			return offset, err
		}
		if err := p.receiveMessage(&remoteTime); err != nil {
			return offset, err
		}
		offset.Min, offset.Max = max(offset.Min, sentAt-remoteTime), min(offset.Max, local.Now()-remoteTime)
	}
	return offset, nil
}

// answerClockSamples is the other side of measureClockOffset.
func (p *peerConnection) answerClockSamples(local clock) error {
	for range clockSampleCount {
		if err := p.receiveSignal(); err != nil {
			return err
		}
		if err := p.sendMessage(local.Now()); err != nil {
			return err
		}
	}
	return nil
}

func (p *peerConnection) sendMetrics(metrics *loadMetrics) error {
	err := p.sendMessage(measurements{
		UnknownAttemptCount: metrics.unknownAttemptCount, ReadErrorCount: metrics.readErrorCount,
		GeneratorLag: metrics.generatorLag.Export(), ReadLatency: metrics.readLatency.Export(), CPUTime: metrics.cpuTime,
		UnsentAttemptCount: metrics.unsentAttemptCount, StageSamples: metrics.stageSamples,
	})
	var packed []uint64
	var shards []uint32
	for index := 0; index < len(metrics.seconds) && err == nil; index++ {
		packed, shards = packed[:0], shards[:0]
		for _, payment := range metrics.seconds[index].payments {
			packed = append(packed, uint64(payment.latencyMicroseconds)<<24|uint64(payment.class)<<8|uint64(payment.flags))
			shards = append(shards, uint32(payment.startMillisecond)<<16|uint32(payment.shard))
		}
		err = p.sendMessage(encodedSecond{packed, shards, metrics.seconds[index].firstWrite, metrics.seconds[index].confirmedCount})
	}
	return err
}

func (p *peerConnection) receiveMetrics(duration time.Duration, importer *checker.Importer) (*loadMetrics, error) {
	var received measurements
	if err := p.receiveMessage(&received); err != nil {
		return nil, err
	}
	metrics := newLoadMetrics(0, duration)
	metrics.cpuTime, metrics.stageSamples, metrics.partIndex, metrics.region = received.CPUTime, received.StageSamples, p.Index, p.Region
	metrics.unknownAttemptCount, metrics.readErrorCount = received.UnknownAttemptCount, received.ReadErrorCount
	metrics.unsentAttemptCount = received.UnsentAttemptCount
	metrics.generatorLag.Merge(hdrhistogram.Import(received.GeneratorLag))
	metrics.readLatency.Merge(hdrhistogram.Import(received.ReadLatency))
	for index := range metrics.seconds {
		var second encodedSecond
		if err := p.receiveMessage(&second); err != nil {
			return nil, err
		}
		if len(second.Shards) != len(second.Payments) {
			return nil, fmt.Errorf("second %d has %d payments and %d shards", index, len(second.Payments), len(second.Shards))
		}
		payments := make([]paymentRecord, len(second.Payments))
		for offset, packed := range second.Payments {
			shard := second.Shards[offset]
			payments[offset] = paymentRecord{uint32(packed >> 24), uint16(packed >> 8), shardIndex(shard), uint16(shard >> 16), uint8(packed)}
		}
		metrics.paymentCount += len(payments)
		metrics.seconds[index] = secondMetrics{payments, importer.TranslateIndex(second.FirstWrite), second.ConfirmedCount}
	}
	return metrics, nil
}
