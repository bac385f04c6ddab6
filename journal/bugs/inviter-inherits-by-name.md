# A new inviter inherited a revoked one's invites

Found by a model, as an independent tester.

**How it showed.** An inviter who was given a revoked inviter's name saw that one's invites and labels, and had its spent quota.

**Cause.** The index of an inviter's invites is keyed by name, and outlived the credential.

**Fix.** Adding a credential deletes the index of its name, which also covers revocations of earlier releases. Moderators still see every invite.

**Cost.** Moderation's commands have version 5. A credential that inherited invites before the upgrade keeps them until it is replaced.

**Test.** `TestNewInviterInheritsNothingFromItsName` in `internal/role/moderation/state`.
