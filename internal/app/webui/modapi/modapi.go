// Package modapi is the API of the moderator console's page. It forwards calls, in protobuf JSON, to
// moderation, which decides every permission. The credential and the key backups never reach the browser.
package modapi

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/app/reportfile"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/apicall"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

const (
	// callTimeout outlasts a leader election.
	callTimeout = 8 * time.Second
	// searchTimeout outlasts a scan of all cases, or of all copies of a file.
	searchTimeout = 30 * time.Second
)

// New returns the handler for webui.Listen.
func New(console hushrpc.ModerationConsoleV2Client) http.Handler {
	routes := http.NewServeMux()
	for name, method := range map[string]webui.Method{
		"getSummary":     forwardCall(console.GetSummary),
		"listQueue":      forwardCall(console.ListQueue),
		"claimCase":      forwardCall(console.ClaimCase),
		"renewClaim":     forwardCall(console.RenewClaim),
		"releaseClaim":   forwardCall(console.ReleaseClaim),
		"listCases":      forwardCall(console.ListCases),
		"getCase":        forwardCall(console.GetCase),
		"getCaseFile":    newFileMethod(console),
		"takeAction":     forwardCall(console.TakeAction),
		"listAudit":      forwardCall(console.ListAudit),
		"getIntakeChart": forwardCall(console.GetIntakeChart),
		"listSuspended":  forwardCall(console.ListSuspended),
		"listAppeals":    forwardCall(console.ListAppeals),
		"verifyFile": newMethod(func(ctx context.Context, request *http.Request) (proto.Message, error) {
			return reportfile.Verify(ctx, console, request.Body, modclient.FailFast{})
		}),
		"createInvite":    forwardCall(console.CreateInvite),
		"revokeInvite":    forwardCall(console.RevokeInvite),
		"limitInvite":     forwardCall(console.LimitInvite),
		"buildFlyerLink":  buildFlyerLink,
		"listInvites":     forwardCall(console.ListInvites),
		"addModerator":    forwardCall(console.AddModerator),
		"revokeModerator": forwardCall(console.RevokeModerator),
		"setContact":      forwardCall(console.SetContact),
		"listModerators":  forwardCall(console.ListModerators),
	} {
		timeout := callTimeout
		if name == "listCases" || name == "getCaseFile" {
			timeout = searchTimeout
		}
		routes.HandleFunc("POST /api/"+name, func(writer http.ResponseWriter, request *http.Request) {
			ctx, cancel := context.WithTimeout(request.Context(), timeout)
			defer cancel()
			method.ServeHTTP(writer, request.WithContext(ctx))
		})
	}
	return routes
}

func forwardCall[Request, Response proto.Message](call func(context.Context, Request, ...grpc.CallOption) (Response, error)) webui.Method {
	return newMethod(func(_ context.Context, request *http.Request) (proto.Message, error) {
		return callWithArguments(request, call)
	})
}

func callWithArguments[Request, Response proto.Message](
	request *http.Request, call func(context.Context, Request, ...grpc.CallOption) (Response, error),
) (response Response, _ error) {
	var arguments Request
	arguments = arguments.ProtoReflect().New().Interface().(Request)
	if err := apicall.ReadArguments(request.Body, func(body []byte) error { return protojson.Unmarshal(body, arguments) }); err != nil {
		return response, err
	}
	return call(request.Context(), arguments, modclient.FailFast{})
}

// convertStatus gives the page the code of a gRPC status. err must not be nil.
func convertStatus(err error) error {
	if refusal, isStatus := status.FromError(err); isStatus {
		return apicall.NewError(refusal.Code().String(), err)
	}
	return err
}

func newMethod(call func(context.Context, *http.Request) (proto.Message, error)) webui.Method {
	return func(request *http.Request) (any, error) {
		response, err := call(request.Context(), request)
		if err != nil {
			return nil, convertStatus(err)
		}
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(response)
		return json.RawMessage(encoded), err
	}
}
