package schema

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/onion"
)

// RouteKind values are part of the disk format.
type RouteKind uint8

const (
	RouteContact      RouteKind = 1  // The conversation's sending channel.
	RoutePost         RouteKind = 2  // The group's channel that FindPostChannel selects for each attempt.
	RouteRequest      RouteKind = 3  // A link's channel.
	RouteWelcome      RouteKind = 4  // The channel that a group request named.
	RouteChange       RouteKind = 5  // The channel of the group version that a change or a departure applies to.
	RouteSnapshot     RouteKind = 6  // A snapshot's channel.
	RouteAnnouncement RouteKind = 30 // The channel of the group version that an announcement's proof is for.
	RouteCheck        RouteKind = 31 // The channel on which a group's admin receives version checks.
	RouteChangeMarker RouteKind = 36 // The channel of the posts of the version that a change applies to.
	RouteReminder     RouteKind = 37 // The channel of a link's reminders.
	RouteFork         RouteKind = 35 // The fork channel of a group's version.
	RouteAbandoned    RouteKind = 38 // The guarded channel of the posts of a version that this admin has abandoned.
	RouteResponse     RouteKind = 50 // The channel of the reactions and votes of a group's version.
	RouteLinkStatus   RouteKind = 40 // The channel of a shared link's statuses.
)

// Route says where an envelope goes.
type Route struct {
	Kind RouteKind
	// Key is unused for RoutePost, and BucketValue for the routes of the broadcast index.
	Key         channel.Key
	BucketValue uint32
	// IsBroadcast marks a request or a withdrawal to a shared link, and IsSharedAnswer the route of the answer to such a request.
	IsBroadcast, IsSharedAnswer bool `cbor:",omitzero"`
	// GuardSecret is that of a shared link, on the route of its status or of its approvals.
	GuardSecret onion.GuardSecret `cbor:",omitzero"`
}
