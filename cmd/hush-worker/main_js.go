// Command hush-worker is the web app's client: a WebAssembly module that answers the member's page from a dedicated worker.
//
// internal/app/webui/assets/shared/worker_transport.js declares the messages, and internal/app/webui/worker starts the module.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"syscall/js"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui/apicall"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/base/isolate"
)

// profileDirectory is in the origin private file system.
const profileDirectory = "/profile"

type message = map[string]any

func postMessage(posted message) { js.Global().Call("postMessage", posted) }

func postError(kind string, callID int, err error) {
	failure := apicall.ConvertError(memberapi.AttachCode(err))
	postMessage(message{"kind": kind, "id": callID, "code": failure.Code, "message": failure.Message})
}

func main() {
	if isolate.ServeJob() {
		return
	}
	ctx, api := context.Background(), memberapi.New(profileDirectory, nil)
	js.Global().Set("onmessage", js.FuncOf(func(_ js.Value, events []js.Value) any {
		request := events[0].Get("data")
		if request.Get("kind").Truthy() {
			return nil // worker/main.js handles it.
		}
		body := make([]byte, request.Get("body").Length())
		js.CopyBytesToGo(body, request.Get("body"))
		go answerCall(ctx, api, request.Get("id").Int(), request.Get("method").String(), body)
		return nil
	}))
	isNew := !client.HasProfile(profileDirectory)
	postMessage(message{"kind": "ready"})
	postError("failure", 0, api.RunMember(ctx, func(ctx context.Context, member *client.Client) error { return runMember(ctx, member, isNew) }))
	select {} // The page terminates the worker. Until then, a callback into an exited module would throw.
}

// runMember first moves a profile that isNew on this device from the data setting normal to low, because a phone pays for its data.
func runMember(ctx context.Context, member *client.Client, isNew bool) error {
	if isNew && member.GetStatus().DataUsage == client.DataNormal {
		if err := member.SetDataUsage(client.DataLow); err != nil {
			return err
		}
	}
	return member.Run(ctx)
}

func answerCall(ctx context.Context, api *memberapi.API, callID int, method string, body []byte) {
	var result any
	var err error
	if method == memberapi.EventStreamName {
		api.FollowEvents(ctx, func(batch memberapi.EventBatch) error {
			encoded, err := json.Marshal(batch)
			if err == nil {
				postMessage(message{"kind": "event", "id": callID, "text": string(encoded)})
			}
			return err
		})
	} else {
		result, err = api.CallMethod(ctx, method, bytes.NewReader(body))
	}
	encoded, contentType, encodingErr := apicall.EncodeResult(result)
	if err = errors.Join(err, encodingErr); err != nil {
		postError("error", callID, err)
		return
	}
	array := js.Global().Get("Uint8Array").New(len(encoded))
	js.CopyBytesToJS(array, encoded)
	postMessage(message{"kind": "result", "id": callID, "contentType": contentType, "body": array})
}
