// Package memberapi is the API of the member's page. Keys stay in this process.
//
// Each method has a name and JSON arguments, whose types assets/member/api.js in package webui declares. The calls arrive
// over HTTP, or in the web app from cmd/hush-worker. Only the methods setDataUsage and boost change the slot schedule.
package memberapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui/apicall"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/joinlink"
)

var errNotOpen = errors.New("the profile is not open")

// errorCodes is ordered from specific to general.
var errorCodes = []struct {
	err  error
	code string
}{
	{syscall.ENOSPC, "device_full"},
	{errScreenLocked, "screen_locked"},
	{client.ErrDraftChanged, "draft_changed"},
	{client.ErrFileTooLarge, "file_too_large"},
	{client.ErrUploadQuota, "upload_quota"},
	{client.ErrOwnLink, "own_link"},
	{client.ErrOtherNetwork, "other_network"},
	{client.ErrMalformedLink, "malformed_link"},
	{session.ErrNoBrowserAccess, "no_browser_access"},
	{joinlink.ErrMalformedAppURL, "malformed_app_url"},
	{client.ErrUnfinishedMove, "unfinished_move"},
	{client.ErrUnfinishedJoin, "unfinished_join"},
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
	{client.ErrClosed, "not_allowed"},
}

type method func(ctx context.Context, body io.Reader) (any, error)

// API answers the calls of one profile's page.
type API struct {
	home    string
	page    *pageState
	methods map[string]method
	// openMutex serializes opening, moving and erasing the profile. member is nil while that is not open.
	openMutex  sync.Mutex
	member     atomic.Pointer[client.Client]
	openSignal notify.Signal
	isErasing  atomic.Bool
	// preferencesMutex guards their file, which a browser cannot replace while it is being read.
	preferencesMutex sync.Mutex
}

// New returns the API of the profile in the directory home. If member is nil, the page offers to
// join, restore or unlock. The caller runs and closes the client: see RunMember.
func New(home string, member *client.Client) *API {
	a := &API{home: home, page: newPageState()}
	if member != nil {
		a.setMember(member)
	}
	a.methods = map[string]method{
		"getSession":       a.getSession,
		"setPreferences":   decodeArguments(a.setPreferences),
		"join":             decodeArguments(a.joinNetwork),
		"unlock":           decodeArguments(a.unlockProfile),
		"restore":          a.restoreProfile,
		"sendFile":         a.sendFile,
		"moveProfile":      decodeArguments(a.moveProfile),
		"readMovedBackup":  a.readMovedBackup,
		"eraseProfile":     a.eraseProfile,
		"changePassphrase": decodeArguments(a.changePassphrase),
	}
	for name, memberMethod := range memberMethods {
		a.methods[name] = decodeArguments(func(ctx context.Context, arguments call) (_ any, err error) {
			if arguments.Client, err = a.getUnlockedMember(); err != nil {
				return nil, err
			}
			arguments.ctx, arguments.page = ctx, a.page
			return memberMethod(arguments)
		})
	}
	return a
}

// CallMethod reads a bounded part of body. Package apicall encodes its result and its error.
func (a *API) CallMethod(ctx context.Context, name string, body io.Reader) (any, error) {
	if a.methods[name] == nil {
		return nil, fmt.Errorf("the method %q does not exist", name)
	}
	result, err := a.methods[name](ctx, body)
	return result, AttachCode(err)
}

// AttachCode returns err as an apicall.Error, if the page has a text for it.
func AttachCode(err error) error {
	for _, known := range errorCodes {
		if errors.Is(err, known.err) {
			return apicall.NewError(known.code, err)
		}
	}
	return err
}

func decodeArguments[Arguments any](decoded func(context.Context, Arguments) (any, error)) method {
	return func(ctx context.Context, body io.Reader) (any, error) {
		var arguments Arguments
		if err := apicall.ReadArguments(body, func(encoded []byte) error { return json.Unmarshal(encoded, &arguments) }); err != nil {
			return nil, err
		}
		return decoded(ctx, arguments)
	}
}
