package server

import (
	"context"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func (s *service) CreateHold(ctx context.Context, message *pb.CreateHoldRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopePayments, message, s.converter.ConvertCreateHold, s.converter.RenderWrite)
}

func (s *service) AdjustHold(ctx context.Context, message *pb.AdjustHoldRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopePayments, message, s.converter.ConvertAdjustHold, s.converter.RenderWrite)
}

func (s *service) CaptureHold(ctx context.Context, message *pb.CaptureHoldRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopePayments, message, s.converter.ConvertCaptureHold, s.converter.RenderWrite)
}

func (s *service) VoidHold(ctx context.Context, message *pb.VoidHoldRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopePayments, message, s.converter.ConvertVoidHold, s.converter.RenderWrite)
}

func (s *service) Refund(ctx context.Context, message *pb.RefundRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopePayments, message, s.converter.ConvertRefund, s.converter.RenderWrite)
}

func (s *service) FreezeAccount(ctx context.Context, message *pb.FreezeRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopeFreezes, message, s.converter.ConvertFreezeAccount, s.converter.RenderWrite)
}

func (s *service) UnfreezeAccount(ctx context.Context, message *pb.UnfreezeRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopeFreezes, message, s.converter.ConvertUnfreezeAccount, s.converter.RenderWrite)
}

func (s *service) GetHold(ctx context.Context, message *pb.GetHoldRequest) (*pb.Hold, error) {
	return executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertGetHold, renderHold)
}

func (s *service) GetStatement(ctx context.Context, message *pb.GetStatementRequest) (*pb.Statement, error) {
	return executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertGetStatement, s.converter.RenderStatement)
}

func (s *service) GetBalance(ctx context.Context, message *pb.GetBalanceRequest) (*pb.Balance, error) {
	return executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertGetBalance, renderBalance)
}

func renderHold(_ *wire.Request, response *wire.Response) *pb.Hold { return response.Hold }
