package moderation_test

import (
	"reflect"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/testutil"
)

func TestInviterIsRefusedEveryOtherMethod(t *testing.T) {
	t.Parallel()
	n := startFakeNetworkWithOptions(t, nodetest.Options{IsUnreplicated: true})
	added := &hushpb.Moderator{Name: "steward", InviteQuota: 5}
	credential := testutil.RequireValue(modclient.ParseCredential(testutil.RequireValue(n.admin.AddModerator(n.ctx, added)).Credential))
	inviter := n.connectModerator(credential)
	for _, described := range hushrpc.ModerationConsoleV2_ServiceDesc.Methods {
		method := reflect.ValueOf(inviter).MethodByName(described.MethodName)
		err, _ := method.Call([]reflect.Value{reflect.ValueOf(n.ctx), reflect.New(method.Type().In(1).Elem())})[1].Interface().(error)
		isAllowed := slices.Contains([]string{"GetSummary", "CreateInvite", "RevokeInvite", "ListInvites"}, described.MethodName)
		if (status.Code(err) != codes.PermissionDenied) != isAllowed {
			t.Errorf("%s gave %v, expected it to be allowed: %t", described.MethodName, err, isAllowed)
		}
	}
	summary := testutil.RequireValue(inviter.GetSummary(n.ctx, nil))
	expected := &hushpb.ConsoleSummary{Moderator: added, NowUnixMs: summary.NowUnixMs, RemainingQuota: 4}
	if !proto.Equal(summary, expected) {
		t.Errorf("the summary is %v, expected %v", summary, expected)
	}
}
