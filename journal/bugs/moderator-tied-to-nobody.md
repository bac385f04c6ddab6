# A moderator could be tied to nobody

**Found by** models that wrote none of the code, testing the commands and the console.

**Symptom.** `moderator add --member "$FINGERPRINT"` succeeded with an unset variable or a mistyped fingerprint. That moderator could see and close the cases about themselves.

**Cause.** An empty value meant "not a member", and only the format of another was checked.

**Fix.** The command refuses an empty `--member`. Moderation refuses a blank one, and checks the fingerprint as it does for a suspension.

**Cost.** A moderator must join before they are tied to their member.

**Tests.** `modcli.TestEmptyMemberFlagIsRefused`, `moderation.TestModeratorIsTiedOnlyToAMember`.
