// Package memberapi is the API of the member's page. Keys stay in this process.
//
// Each method is "POST /api/NAME" with JSON arguments; assets/member/api.js in package webui declares
// their types. Only the methods setDataUsage and boost change the slot schedule.
package memberapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/client/session"
)

var errNotOpen = errors.New("the profile is not open")

// errorCodes is ordered from specific to general.
var errorCodes = []struct {
	err  error
	code string
}{
	{client.ErrDraftChanged, "draft_changed"},
	{client.ErrOwnLink, "own_link"},
	{client.ErrOtherNetwork, "other_network"},
	{client.ErrMalformedLink, "malformed_link"},
	{session.ErrJoinRefused, "invite_refused"},
	{client.ErrWrongPassphrase, "wrong_passphrase"},
	{client.ErrNoProfile, "no_profile"},
	{client.ErrDamagedProfile, "damaged_profile"},
	{client.ErrDamagedBackup, "damaged_backup"},
	{client.ErrLocked, "in_use"},
	{client.ErrNotFound, "not_found"},
	{client.ErrExists, "exists"},
	{client.ErrInvalidArgument, "invalid_argument"},
	{client.ErrNotAllowed, "not_allowed"},
	{client.ErrLimitExceeded, "limit_exceeded"},
	{context.DeadlineExceeded, "timeout"},
	{errNotOpen, "not_allowed"},
}

// API is the handler for webui.Listen.
type API struct {
	http.ServeMux
	home string
	// openMutex serializes the attempts to open the profile. member is set once, and then opened is closed.
	openMutex sync.Mutex
	member    atomic.Pointer[client.Client]
	opened    chan struct{}
}

// New returns the API of the profile in the directory home. If member is nil, the page offers to
// join, restore or unlock. The caller runs and closes the client: see WaitMember.
func New(home string, member *client.Client) *API {
	a := &API{home: home, opened: make(chan struct{})}
	if member != nil {
		a.setMember(member)
	}
	a.addMethod("getSession", a.getSession)
	a.addMethod("setPreferences", decodeArguments(a.setPreferences))
	a.addMethod("join", decodeArguments(a.joinNetwork))
	a.addMethod("unlock", decodeArguments(a.unlockProfile))
	a.addMethod("restore", a.restoreProfile)
	a.addMethod("changePassphrase", decodeArguments(a.changePassphrase))
	page := newPageState()
	for name, method := range memberMethods {
		a.addMethod(name, decodeArguments(func(ctx context.Context, arguments call) (any, error) {
			if arguments.ctx, arguments.page, arguments.Client = ctx, page, a.member.Load(); arguments.Client == nil {
				return nil, errNotOpen
			}
			return method(arguments)
		}))
	}
	a.HandleFunc("GET /api/watchEvents", func(writer http.ResponseWriter, request *http.Request) { a.streamEvents(writer, request, page) })
	return a
}

func (a *API) addMethod(name string, method webui.Method) {
	a.Handle("POST /api/"+name, webui.Method(func(request *http.Request) (any, error) {
		result, err := method(request)
		for _, known := range errorCodes {
			if errors.Is(err, known.err) {
				return nil, webui.NewError(known.code, err)
			}
		}
		return result, err
	}))
}

func decodeArguments[Arguments any](method func(context.Context, Arguments) (any, error)) webui.Method {
	return func(request *http.Request) (any, error) {
		var arguments Arguments
		if err := webui.ReadArguments(request, func(body []byte) error { return json.Unmarshal(body, &arguments) }); err != nil {
			return nil, err
		}
		return method(request.Context(), arguments)
	}
}
