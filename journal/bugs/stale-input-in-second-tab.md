# A second tab kept an outdated name, and a deleted chat's draft

**Found by** a model that wrote none of the code, testing the member's page in Chromium.

**Symptom.** A tab that had saved a name kept showing it after another tab saved a different one. The draft of a deleted chat returned in another tab when the contact wrote again.

**Cause.** An edited input ignores its `defaultValue` until its form is reset, and a rename causes no event. A tab dropped a deleted chat's draft only if that chat was open.

**Fix.** The forms for a name, a nickname and a group's name are reset after a save, unless they were edited meanwhile. A rename in the page is announced to its other tabs. A tab loads the drafts again when it holds one for a conversation that is not listed, which also covers a deletion by a command.

**Cost.** Until a group's rename takes effect, its field shows the current name.

**Tests.** `TestSavedNameFollowsAnotherTab` and `TestDeletionErasesTheDraftOfAChatThatIsNotOpen` in `internal/app/webui/browsertest`. Both failed before the fix.
