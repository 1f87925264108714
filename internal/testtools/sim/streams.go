package sim

import (
	"time"

	sdk "woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/wire"
)

// responseHandler takes the response to one request.
type responseHandler = func(*wire.Response)

// sendUnary models a JSON or unary gRPC call, which has a packet each way.
func (p *process) sendUnary(request *wire.Request, done responseHandler) {
	s := p.s
	s.scheduleAfter(s.drawHopDelay(), func() {
		p.runAfterWork(packetCost+unaryOperationCost, func() {
			p.submitRequest(request, func(response *wire.Response) {
				s.scheduleAfter(p.processor.addWork(s.now, packetCost)+s.drawHopDelay(), func() { done(response) })
			})
		})
	})
}

func (s *simulation) drawHopDelay() time.Duration {
	return s.scenario.localDelay/2 + s.random.drawUniform(s.scenario.localDelay/2)
}

// executeStream models both ends of one SDK client's stream to one node, with the production rules of package pace.
type executeStream struct {
	*process

	// The client's end.
	unsent []streamOperation
	// receivedAdvice is that of the last answer.
	receivedAdvice pace.Advice
	// A batch may be sent from nextSendTime. sendCount counts the batches.
	nextSendTime time.Duration
	sendCount    int

	// The node's end.
	activity      pace.Stream
	advice        pace.Advice
	completed     []func()
	inFlightCount int
	answerTime    time.Duration
}

type streamOperation struct {
	request *wire.Request
	done    responseHandler
}

func (p *process) getStream(clientIndex int) *executeStream {
	for len(p.streams) <= clientIndex {
		p.streams = append(p.streams, &executeStream{process: p})
	}
	return p.streams[clientIndex]
}

// sendOnStream sends request through a random client or, to a gateway, through the one that has selected it.
func (p *process) sendOnStream(request *wire.Request, done responseHandler) {
	clientIndex := int(request.Client)
	if !p.isGateway() {
		clientIndex = p.s.random.IntN(p.s.options.ClientCount)
	}
	p.sendAsClient(clientIndex%p.s.options.ClientCount, request, done)
}

func (p *process) sendAsClient(clientIndex int, request *wire.Request, done responseHandler) {
	s, stream := p.s, p.getStream(clientIndex)
	request.Client = uint32(clientIndex)
	stream.unsent = append(stream.unsent, streamOperation{request, done})
	sendTime, sendCount := stream.nextSendTime, stream.sendCount
	if p.isGateway() && len(stream.unsent) < timing.FullReadBatchSize {
		sendTime = max(sendTime, s.now+timing.GetGatewayReadDelay(pace.GetReadKind(request), stream.receivedAdvice.BatchInterval))
	}
	if len(stream.unsent) == 1 || p.isGateway() {
		s.scheduleAfter(max(0, sendTime-s.now)+s.random.drawUniform(s.scenario.batchDelay), func() {
			if stream.sendCount == sendCount {
				stream.sendBatch()
			}
		})
	}
}

func (e *executeStream) sendBatch() {
	batch := e.unsent
	interval, startTime := max(e.receivedAdvice.BatchInterval, sdk.DefaultBatchInterval), e.s.now
	if e.isGateway() {
		startTime = max(e.nextSendTime, e.s.now-(timing.GatewayBurstSize-1)*interval)
	}
	e.unsent, e.nextSendTime, e.sendCount = nil, startTime+interval, e.sendCount+1
	e.s.scheduleAfter(e.s.drawHopDelay(), func() {
		e.runAfterWork(packetCost+time.Duration(len(batch))*streamOperationCost, func() { e.receiveBatch(batch) })
	})
}

func (e *executeStream) receiveBatch(batch []streamOperation) {
	e.s.counters["sim_batches"]++
	e.advice, e.inFlightCount = e.pacer.ObserveBatch(&e.activity, len(batch), e.s.now), e.inFlightCount+len(batch)
	isFirst := true
	for _, operation := range batch {
		e.submitRequest(operation.request, func(response *wire.Response) {
			e.completed = append(e.completed, func() { operation.done(response) })
			if e.advice.IsUrgent(operation.request, response, isFirst) || len(e.completed) == e.inFlightCount {
				e.scheduleAnswer(e.s.now)
			} else if len(e.completed) == 1 {
				e.scheduleAnswer(max(e.s.now+e.advice.GetAnswerDelay(e.s.now-e.answerTime), e.answerTime+sdk.DefaultBatchInterval))
			}
			isFirst = false
		})
	}
}

// scheduleAnswer sends the completed results at sendTime, unless another message has taken them.
func (e *executeStream) scheduleAnswer(sendTime time.Duration) {
	s, previousTime := e.s, e.answerTime
	s.scheduleAfter(sendTime-s.now, func() {
		if e.answerTime != previousTime || len(e.completed) == 0 {
			return
		}
		s.counters["sim_answers"]++
		completed, advice := e.completed, e.advice
		e.completed, e.inFlightCount, e.answerTime = nil, e.inFlightCount-len(completed), s.now
		s.scheduleAfter(e.processor.addWork(s.now, packetCost)+s.drawHopDelay(), func() {
			e.receivedAdvice = advice
			for _, deliver := range completed {
				deliver()
			}
		})
	})
}
