package moderation

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"regexp"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/role/moderation/keyring"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const (
	defaultInviteLifetimeSeconds = 7 * 24 * 60 * 60
	// maxInviteQuota bounds the invites that one command reads to count a quota.
	maxInviteQuota = 10_000
	maxContactSize = 200
)

var moderatorNamePattern = regexp.MustCompile(`^[\pL\pN._-][\pL\pM\pN._-]{0,63}$`)

func (c *console) CreateInvite(ctx context.Context, request *hushpb.CreateInviteRequest) (*hushpb.CreateInviteResponse, error) {
	if err := checkLimit("label size in bytes", len(request.Label), maxTextSize); err != nil {
		return nil, err
	}
	origin, nowUnixMs := getCaller(ctx), c.getNowUnixMs()
	secret := origin.deriveValue("invite-secret")
	code := invite.NewCode(c.env.Network, c.env.Store.Topology(directory.Entry), invite.Secret(secret[:]))
	if len(code.Addresses) == 0 {
		return nil, status.Error(codes.FailedPrecondition, "the entry's topology lists no public address")
	}
	created := &hushpb.Invite{
		Id:            code.Secret.DeriveID(),
		Label:         request.Label,
		Creator:       origin.moderator.Name,
		UseLimit:      cmp.Or(request.UseLimit, 1),
		CreatedUnixMs: nowUnixMs,
		ExpiresUnixMs: nowUnixMs + 1000*uint64(cmp.Or(request.LifetimeSeconds, defaultInviteLifetimeSeconds)),
	}
	if _, err := c.executeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_CreateInvite{CreateInvite: created}}); err != nil {
		return nil, err
	}
	response := &hushpb.CreateInviteResponse{Code: code.Encode()}
	return response, c.readState(func(view *state.View) { response.Invite = view.GetInvite(created.Id) })
}

func (c *console) RevokeInvite(ctx context.Context, request *hushpb.RevokeInviteRequest) (*emptypb.Empty, error) {
	return c.executeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_RevokeInvite{RevokeInvite: normalizeIdentifier(request.Id)}})
}

func (c *console) LimitInvite(ctx context.Context, request *hushpb.LimitInviteRequest) (*emptypb.Empty, error) {
	request.Id = normalizeIdentifier(request.Id)
	return c.executeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_LimitInvite{LimitInvite: request}})
}

func (c *console) ListInvites(ctx context.Context, request *hushpb.ListInvitesRequest) (*hushpb.ListInvitesResponse, error) {
	if err := checkLimit("query size in bytes", len(request.Query), maxTextSize); err != nil {
		return nil, err
	}
	return queryPage(c, &hushpb.Page{Size: request.Size, Token: request.Token}, func(view *state.View, page *hushpb.Page) *hushpb.ListInvitesResponse {
		return view.ListInvites(getCaller(ctx).moderator, request, page, c.getNowUnixMs())
	})
}

// requireAdministrator guards the methods with which a moderator could escape their own restrictions.
func requireAdministrator(ctx context.Context) error {
	if getCaller(ctx).moderator != administrator {
		return status.Error(codes.PermissionDenied, "this operation needs the administrator's credential")
	}
	return nil
}

// normalizeModeratorName returns name as it is stored. Accents distinguish names.
func normalizeModeratorName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

func (c *console) AddModerator(ctx context.Context, moderator *hushpb.Moderator) (*hushpb.AddModeratorResponse, error) {
	if err := requireAdministrator(ctx); err != nil {
		return nil, err
	}
	if state.IsInviter(moderator) && moderator.Senior {
		return nil, status.Error(codes.InvalidArgument, "an inviter cannot be senior")
	}
	if err := checkLimit("the invite quota", int(min(moderator.InviteQuota, math.MaxInt32)), maxInviteQuota); err != nil {
		return nil, err
	}
	hasMember := moderator.Member != ""
	moderator.Name, moderator.Member = normalizeModeratorName(moderator.Name), normalizeIdentifier(moderator.Member)
	if !moderatorNamePattern.MatchString(moderator.Name) || moderator.Name == administrator.Name {
		return nil, status.Errorf(codes.InvalidArgument,
			"name %q must have 1 to 64 letters, digits, dots, underscores or hyphens, and must not be %q", moderator.Name, administrator.Name)
	}
	if hasMember && !state.FingerprintPattern.MatchString(moderator.Member) {
		return nil, status.Errorf(codes.InvalidArgument, "member %q is not a fingerprint: expected 32 characters from a-z and 2-7", moderator.Member)
	}
	if hasMember {
		var refusal error
		err := c.readState(func(view *state.View) { refusal = view.CheckMember(moderator.Member, moderator.AllowUnknownMember) })
		if err = cmp.Or(err, refusal); err != nil {
			return nil, err
		}
	}
	moderator.AllowUnknownMember = false
	token := getCaller(ctx).deriveValue("moderator-token")
	command := &hushpb.ModerationCommand_AddModerator{Moderator: moderator, TokenHash: hashToken(token[:])}
	if _, err := c.executeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AddModerator_{AddModerator: command}}); err != nil {
		return nil, err
	}
	return &hushpb.AddModeratorResponse{Credential: modclient.NewCredential(c.env.Store, token).Encode()}, nil
}

func (c *console) RevokeModerator(ctx context.Context, request *hushpb.RevokeModeratorRequest) (*emptypb.Empty, error) {
	if err := requireAdministrator(ctx); err != nil {
		return nil, err
	}
	var name string
	if err := c.readState(func(view *state.View) { name = view.ResolveModeratorName(normalizeModeratorName(request.Name)) }); err != nil {
		return nil, err
	}
	return c.executeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_RevokeModerator{RevokeModerator: name}})
}

func (c *console) SetContact(ctx context.Context, request *hushpb.SetContactRequest) (*emptypb.Empty, error) {
	text := strings.Join(strings.Fields(request.Text), " ")
	if err := cmp.Or(requireAdministrator(ctx), checkLimit("contact size in bytes", len(text), maxContactSize)); err != nil {
		return nil, err
	}
	return c.executeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_SetContact{SetContact: text}})
}

func (c *console) ListModerators(ctx context.Context, _ *emptypb.Empty) (*hushpb.ListModeratorsResponse, error) {
	if err := requireAdministrator(ctx); err != nil {
		return nil, err
	}
	response := new(hushpb.ListModeratorsResponse)
	return response, c.readState(func(view *state.View) { response.Moderators = view.ListModerators() })
}

func (c *console) ExportKeys(ctx context.Context, _ *emptypb.Empty) (*hushpb.KeyBackup, error) {
	if err := requireAdministrator(ctx); err != nil {
		return nil, err
	}
	if err := c.appendAudit(ctx, &hushpb.AuditEntry{Action: "export_keys"}); err != nil {
		return nil, err
	}
	cache, err := c.loadKeys()
	if err != nil {
		return nil, err
	}
	backup := new(hushpb.KeyBackup)
	return backup, c.readState(func(view *state.View) {
		backup.IsIncomplete = c.hasLostKeys(cache, view.Totals)
		senders := view.ListCaseSenders(view.Totals.FloorEpoch * c.env.Network.Parameters.EpochRounds)
		keys := &hushpb.Keyring{Ratchets: view.ListRatchets(), NetworkId: c.env.Network.ID[:], IsIncomplete: backup.IsIncomplete}
		backup.Code = keyring.AppendCaseSenders(keyring.EncodeNetworkBackup(keys), senders)
	})
}

func (c *console) ImportKeys(ctx context.Context, backup *hushpb.KeyBackup) (*emptypb.Empty, error) {
	if err := requireAdministrator(ctx); err != nil {
		return nil, err
	}
	parsed, err := keyring.ParseNetworkBackup(backup.Code)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	senders, err := keyring.ParseCaseSenders(backup.Code)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if len(parsed.NetworkId) > 0 && !bytes.Equal(parsed.NetworkId, c.env.Network.ID[:]) {
		return nil, status.Error(codes.InvalidArgument, "this key backup is from another network")
	}
	command := &hushpb.ModerationCommand_AddRatchets{Ratchets: c.selectUsedRatchets(parsed.Ratchets), CaseSenders: senders, Batch: backup.Batch}
	command.IsIncomplete = parsed.IsIncomplete
	if len(parsed.NetworkId) > 0 || backup.IsForced {
		// Every server may have lost a ratchet's directories, which reporters then supply.
		command.Ratchets = append(command.Ratchets, parsed.Ratchets...)
	}
	if len(command.Ratchets) == 0 {
		return nil, status.Error(codes.InvalidArgument, "this key backup matches no retained directory: check that it is from this network, and use --force if every server has lost its disk")
	}
	response, err := c.executeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AddRatchets_{AddRatchets: command}})
	if err != nil || backup.Batch != nil && !backup.Batch.IsLast {
		return response, err
	}
	return response, (&directoryService{Moderation: c.Moderation}).resealDirectories(ctx, parsed.Ratchets)
}
