package mix

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

var testEnvelopeKey = [32]byte{7}

// testChain is five real hops between a fake entry shard, mailbox tier and moderation.
type testChain struct {
	*nodetest.Cluster
	t *testing.T

	mutex        sync.Mutex
	environments map[string]*role.Environment
	controls     map[string]*Control
	hopKeys      map[uint64]*[directory.Exit]*hushpb.Signed
	lanes        [dataflow.LaneCount][][]byte
	// recordCount is what the fake mailbox reports in every result.
	recordCount uint64
	// laneLossCount is the number of further requests for lane 0 that fail.
	laneLossCount int
}

// startChain replicates every operator if replicatedOperators is empty.
func startChain(t *testing.T, parameters *hushpb.Parameters, replicatedOperators ...directory.Operator) *testChain {
	chain := &testChain{t: t, environments: map[string]*role.Environment{}, controls: map[string]*Control{}, hopKeys: map[uint64]*[directory.Exit]*hushpb.Signed{}}
	chain.Cluster = nodetest.Start(t, nodetest.Options{BuildRoles: chain.buildRoles, Parameters: parameters, ReplicatedOperators: replicatedOperators})
	chain.WaitReady()
	return chain
}

func (c *testChain) buildRoles(env *role.Environment) ([]role.Role, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.environments[env.NodeName] = env
	fake := &fakeOperator{chain: c, env: env}
	switch env.Operator {
	case directory.Moderation:
		hushrpc.RegisterModerationDirectoryServer(env.Server.AllowCallers(directory.Hops...), fake)
		return nil, nil
	case directory.Mailbox:
		hushrpc.RegisterMailboxDecisionsServer(env.Server.AllowCallers(directory.Hops...), fake)
		env.Dataflow.RegisterStage(dataflow.Results, fake.acknowledgeWrites)
		env.Dataflow.GetClassEngine(onion.ClassRead).RegisterStage(dataflow.Results, fake.answerReads)
		return nil, nil
	case directory.Entry:
		env.Dataflow.RegisterStage(dataflow.Sealed, fake.getLane)
		env.Dataflow.GetClassEngine(onion.ClassRead).RegisterStage(dataflow.Sealed, fake.getLane)
	}
	control, err := NewControl(env)
	c.controls[env.NodeName] = control
	return []role.Role{NewWorker(env), control}, err
}

func (c *testChain) getEnvironment(nodeName string) *role.Environment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.environments[nodeName]
}

func (c *testChain) planRound(partitionCount uint32) *hushpb.RoundPlan {
	env := c.getEnvironment("hop1-1")
	round := env.CurrentRound() + 2
	return &hushpb.RoundPlan{Round: round, DirectorySerial: env.Store.FindNewestDirectory(round).Serial, PartitionCount: partitionCount, EntryShards: []uint32{1}}
}

// setInput deals elements to the lanes in turn.
func (c *testChain) setInput(elements [][]byte, recordCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lanes, c.recordCount = [dataflow.LaneCount][][]byte{}, recordCount
	for index, element := range elements {
		c.lanes[index%dataflow.LaneCount] = append(c.lanes[index%dataflow.LaneCount], element)
	}
}

func (c *testChain) fetchAs(nodeName string, plan *hushpb.RoundPlan, task dataflow.Task) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	part, err := c.getEnvironment(nodeName).Dataflow.GetClassEngine(dataflow.GetClass(plan)).Fetch(ctx, plan, task, nil)
	return part.Elements, err
}

// restartNodes erases the memory of every node of the operators.
func (c *testChain) restartNodes(operators ...directory.Operator) {
	for _, name := range c.ListNodes(operators...) {
		c.StopNode(name)
		c.StartNode(name)
	}
	c.WaitReady()
}

type fakeOperator struct {
	hushrpc.UnimplementedModerationDirectoryServer
	hushrpc.UnimplementedMailboxDecisionsServer
	chain *testChain
	env   *role.Environment
}

func (f *fakeOperator) PublishKeys(ctx context.Context, request *hushpb.PublishKeysRequest) (*hushpb.PublishKeysResponse, error) {
	hop, _ := transport.GetCaller(ctx)
	keys, err := f.env.Network.ParseHopKeys(hop, request.Keys)
	if err != nil {
		return nil, err
	}
	f.chain.mutex.Lock()
	defer f.chain.mutex.Unlock()
	if f.chain.hopKeys[keys.Epoch] == nil {
		f.chain.hopKeys[keys.Epoch] = new([directory.Exit]*hushpb.Signed)
	}
	held := f.chain.hopKeys[keys.Epoch]
	isNew := !bytes.Equal(held[hop-1].GetPayload(), request.Keys.Payload)
	if held[hop-1] = request.Keys; isNew && !slices.Contains(held[:], nil) {
		document := &hushpb.Directory{Serial: uint64(time.Now().UnixNano()), Epoch: keys.Epoch, HopKeys: held[:], ModerationKey: make([]byte, 32)}
		err = f.env.Store.Merge(&hushpb.PublicState{Directories: []*hushpb.Signed{f.env.Network.Sign(f.env.IdentityKey, document)}})
	}
	return &hushpb.PublishKeysResponse{EnvelopeKey: testEnvelopeKey[:]}, err
}

// WatchDecisions commits every round at its close time.
func (f *fakeOperator) WatchDecisions(request *hushpb.WatchDecisionsRequest, stream grpc.ServerStreamingServer[hushpb.WatchDecisionsResponse]) error {
	for round := request.AfterRound + 1; ; round++ {
		if request.AfterRound == 0 {
			round = max(round, f.env.CurrentRound())
		}
		if err := f.env.Clock.WaitUntil(stream.Context(), f.env.Network.CloseTime(round)); err != nil {
			return err
		}
		decision := f.env.Network.Sign(f.env.IdentityKey, &hushpb.Decision{Round: round, Committed: true, MailboxShards: []uint32{1}})
		if err := stream.Send(&hushpb.WatchDecisionsResponse{Decision: decision}); err != nil {
			return err
		}
	}
}

func (f *fakeOperator) getLane(_ context.Context, _ *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	f.chain.mutex.Lock()
	defer f.chain.mutex.Unlock()
	if partition == 0 && f.chain.laneLossCount > 0 {
		f.chain.laneLossCount--
		return nil, status.Error(codes.Aborted, "the test has lost the lane")
	}
	return dataflow.Parts{{Elements: f.chain.lanes[partition]}}, nil
}

func (f *fakeOperator) acknowledgeWrites(ctx context.Context, plan *hushpb.RoundPlan, _ uint32) (dataflow.Output, error) {
	selector := &hushpb.Selector{AddressPartitions: bytes.Repeat([]byte{0xff}, len(dataflow.AddressPartitions{}))}
	inputs, err := f.env.Dataflow.FetchAll(ctx, plan, dataflow.ListTasks(directory.Exit, dataflow.Peel, plan.PartitionCount), selector)
	if err != nil {
		return nil, err
	}
	f.chain.mutex.Lock()
	defer f.chain.mutex.Unlock()
	layout, parts := f.env.Network.OnionLayout, make(dataflow.Parts, len(inputs))
	for index, input := range inputs {
		for _, element := range input.Elements {
			result := &onion.Result{Kind: onion.ResultStored, RecordCount: f.chain.recordCount, Round: plan.Round, Trailer: element[dataflow.InputIndexSize+layout.OperationSize():]}
			encoded, err := layout.AppendResult(bytes.Clone(element[:dataflow.InputIndexSize]), result)
			if err != nil {
				return nil, err
			}
			parts[index].Elements = append(parts[index].Elements, encoded)
		}
	}
	return parts, dataflow.VerifyManifests(inputs)
}

// testMessage is one franked write, as its sender knows it.
type testMessage struct {
	element   []byte
	memberKey [32]byte
	seed      franking.Seed
	content   []byte
	replyKeys onion.ReplyKeys
}

func buildMessages(t testing.TB, network *directory.Network, round uint64, directoryDigest [32]byte, hopKeys [onion.HopCount][32]byte, count int) (messages []testMessage, elements [][]byte) {
	requests, tags, privateKeys := make([]onion.Request, count), make([]franking.SignedTag, count), make([]ed25519.PrivateKey, count)
	messages = make([]testMessage, count)
	for index := range messages {
		message := &messages[index]
		message.seed = franking.NewSeed()
		message.content, _ = franking.Content{Kind: franking.KindText, Text: fmt.Sprint("message ", index)}.Encode()
		_, privateKeys[index], _ = ed25519.GenerateKey(nil)
		tags[index] = franking.SignedTag{Round: round, Tag: message.seed.ComputeTag(round, message.content)}
		operation := onion.Operation{Kind: onion.OperationWrite, Body: make([]byte, network.OnionLayout.RecordBodySize)}
		rand.Read(operation.Address[:])
		requests[index] = onion.Request{Round: round, DirectoryDigest: directoryDigest, HopKeys: hopKeys, MaskSeeds: message.seed.DeriveMaskSeeds(round), Operation: operation}
	}
	franking.SignTags(network.ID, privateKeys, tags)
	onionSize := network.OnionLayout.OnionSize(1)
	onions, replyKeys := make([]byte, count*onionSize), make([]onion.ReplyKeys, count)
	testutil.RequireNoError(t, network.OnionLayout.BuildOnions(network.ID, requests, onions, replyKeys))
	for index, tag := range tags {
		messages[index].memberKey, messages[index].replyKeys = tag.MemberKey, replyKeys[index]
		messages[index].element = slices.Concat(tag.MemberKey[:], tag.Tag[:], tag.Signature[:], onions[index*onionSize:][:onionSize])
		elements = append(elements, messages[index].element)
	}
	return messages, elements
}

func (c *testChain) buildMessages(plan *hushpb.RoundPlan, count int) ([]testMessage, [][]byte) {
	keys := c.GetNodeStore("hop1-1").FindDirectory(plan.DirectorySerial)
	return buildMessages(c.t, c.Network, plan.Round, keys.Digest, *keys.OnionKeys(plan.Round), count)
}
