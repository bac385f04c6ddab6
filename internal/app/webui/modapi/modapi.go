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

	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const callTimeout = 20 * time.Second

// New returns the handler for webui.Listen.
func New(console hushpb.ModerationConsoleClient) http.Handler {
	routes := http.NewServeMux()
	for name, method := range map[string]webui.Method{
		"getSummary":      forwardCall(console.GetSummary),
		"listQueue":       forwardCall(console.ListQueue),
		"listCases":       forwardCall(console.ListCases),
		"getCase":         forwardCall(console.GetCase),
		"takeAction":      forwardCall(console.TakeAction),
		"listAudit":       forwardCall(console.ListAudit),
		"getIntakeChart":  forwardCall(console.GetIntakeChart),
		"verifyReport":    forwardCall(console.VerifyReport),
		"createInvite":    forwardCall(console.CreateInvite),
		"revokeInvite":    forwardCall(console.RevokeInvite),
		"listInvites":     forwardCall(console.ListInvites),
		"addModerator":    forwardCall(console.AddModerator),
		"revokeModerator": forwardCall(console.RevokeModerator),
		"listModerators":  forwardCall(console.ListModerators),
	} {
		routes.Handle("POST /api/"+name, method)
	}
	return routes
}

func forwardCall[Request, Response proto.Message](call func(context.Context, Request, ...grpc.CallOption) (Response, error)) webui.Method {
	return func(request *http.Request) (any, error) {
		var arguments Request
		arguments = arguments.ProtoReflect().New().Interface().(Request)
		if err := webui.ReadArguments(request, func(body []byte) error { return protojson.Unmarshal(body, arguments) }); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(request.Context(), callTimeout)
		defer cancel()
		response, err := call(ctx, arguments)
		if err != nil {
			return nil, webui.NewError(status.Code(err).String(), err)
		}
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(response)
		return json.RawMessage(encoded), err
	}
}
