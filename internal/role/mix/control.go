package mix

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mix/hopstate"
)

// controlVersion is the replica.GroupConfig.Version of a hop's control group.
const controlVersion = 1

// clockTolerance is how long before its close time, by this operator's clock, a round may be bound.
const clockTolerance = 200 * time.Millisecond

// codeStartedAfterRound means that this replica will never add the binding, although another may.
const codeStartedAfterRound = codes.DataLoss

// Control is one replica of a hop's control group.
type Control struct {
	hushrpc.UnimplementedHopControlServer
	env       *role.Environment
	state     *hopstate.State
	group     *replica.Group
	startTime time.Time
}

// NewControl starts the replica and serves the hop's workers.
func NewControl(env *role.Environment) (*Control, error) {
	control := &Control{env: env, startTime: time.Now()}
	var err error
	control.group, err = env.StartGroup(role.ControlGroup, controlVersion, func(string) (replica.StateMachine, error) {
		control.state = hopstate.New(env.Network)
		return control.state, nil
	})
	if err != nil {
		return nil, err
	}
	hushrpc.RegisterHopControlServer(env.Server.AllowCallers(env.Operator), control)
	hushrpc.RegisterHopRosterServer(env.Server.AllowCallers(directory.Entry), &rosterService{env: env})
	return control, nil
}

// Run implements role.Role.
func (c *Control) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	publishAsLeader := func(ctx context.Context) { c.group.RunAsLeader(ctx, c.publishKeys) }
	for _, task := range []func(context.Context){publishAsLeader, c.publishAsFollower, c.raiseFloor} {
		group.Go(func() error {
			task(ctx)
			return nil
		})
	}
	group.Go(func() error { return c.eraseHistory(ctx) })
	return group.Wait()
}

// Bind implements hushrpc.HopControlServer.
func (c *Control) Bind(ctx context.Context, binding *hushpb.Binding) (*hushpb.BindResponse, error) {
	round := hopstate.GetRound(binding)
	if err := c.checkRound(round); err != nil {
		return nil, err
	}
	earliest := c.env.Network.CloseTime(round).Add(-clockTolerance)
	if err := c.env.Clock.WaitUntil(ctx, earliest); err != nil {
		return nil, err
	}
	// If every disk of the hop was rolled back, a binding from before the restart is lost. So a
	// replica adds none for a round that could have been bound before it started.
	if c.env.Clock.Now().Sub(earliest) > time.Since(c.startTime) {
		if err := c.group.ReadBarrier(ctx); err != nil {
			return nil, err
		}
		if !c.state.IsBound(binding) {
			return nil, status.Errorf(codeStartedAfterRound, "round %d closed before this replica started", round)
		}
	}
	refusal, err := c.proposeCommand(ctx, &hushpb.HopCommand{Command: &hushpb.HopCommand_Bind{Bind: binding}})
	if err != nil {
		return nil, err
	}
	if len(refusal) > 0 {
		c.env.Logger.Warn("refused an input", "class", binding.Round>>dataflow.RoundBits, "round", round, "reply_pass", binding.ReplyPass, "reason", string(refusal))
		failure := status.Newf(codes.FailedPrecondition, "round %d: %s", round, refusal)
		if held := c.state.FindBinding(binding); held != nil { // Details do not cross a bulk connection, and so stay within the operator.
			if detailed, err := failure.WithDetails(held); err == nil {
				failure = detailed
			}
		}
		return nil, failure.Err()
	}
	return &hushpb.BindResponse{Leader: c.group.Status().Leader}, nil
}

// GetRoundKeys implements hushrpc.HopControlServer.
func (c *Control) GetRoundKeys(_ context.Context, request *hushpb.GetRoundKeysRequest) (*hushpb.RoundKeys, error) {
	if err := c.checkRound(request.Round); err != nil {
		return nil, err
	}
	keys := new(hushpb.RoundKeys)
	c.state.ViewSecrets(c.env.Network.EpochOf(request.Round), func(secrets *hushpb.EpochSecrets) {
		keys.OnionKey = bytes.Clone(secrets.OnionKeys[c.env.Network.OnionKeyIndex(request.Round)])
		keys.FrankingSeed = bytes.Clone(secrets.FrankingSeed)
		keys.EnvelopeKey = bytes.Clone(secrets.EnvelopeKey)
	})
	if len(keys.OnionKey) == 0 {
		return nil, status.Errorf(codes.Unavailable, "this replica has no onion key for round %d", request.Round)
	}
	return keys, nil
}

// checkRound refuses a round in the future. The error is not final, so the caller may retry.
func (c *Control) checkRound(round uint64) error {
	if !c.env.Clock.IsAgreed() {
		return status.Error(codes.Unavailable, "this replica does not have the agreed time yet")
	}
	if current := c.env.CurrentRound(); round > current+1 {
		return status.Errorf(codes.OutOfRange, "round %d is in the future: the current round is %d", round, current)
	}
	return nil
}

func (c *Control) proposeCommand(ctx context.Context, command *hushpb.HopCommand) ([]byte, error) {
	return c.group.Propose(ctx, hushpb.Marshal(command))
}
