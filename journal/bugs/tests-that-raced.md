# A click during the page's load was undone, and a test raced with the simulation

**Found by** two whole runs of CI, each of which failed once.

## The page

**Symptom.** `TestMoveToAPhoneAndBack` timed out at a load average of 30: after the move back, a click on a chat left Settings on the screen.

**Cause.** The page was wrong, and not the test. `loadSession` rendered the chat list, waited for the drafts, and only then reopened the view of the browser's history entry. That cancelled a navigation that had started meanwhile, and closed any dialog.

**Fix.** `loadStateAndRoute` reopens that view as soon as the state is rendered, and not at all if a navigation has started since the load began. The reconnection of the event stream uses it too. It costs nothing.

**Test.** `browsertest.TestClickDuringTheLoadWinsOverTheEarlierRoute` holds the replies to `listDrafts` and `getHistory`. It timed out with Settings on the screen before the fix.

## The simulation

**Symptom.** The race detector failed `TestWaitFileReturnsTheFileOrTheCause`.

**Cause.** It called `WaitFile` in a goroutine, which read the simulation's round while `runRound` wrote it. The simulation has no locks.

**Fix.** `simulation.newWaitContext` runs a round whenever the call would block, in the test's own goroutine. The assertions and the limit of three rounds are unchanged. The package's two other tests that start a goroutine beside a simulation run no round meanwhile.

## Two later tests

`TestDialogFollowsItsMessage` failed once in 7 runs at a load average of over 100. It waited for an edit's text, which the previous version also contained, and so chose a chat before the edit cleared that choice. It now also waits until the previous text has gone.

`TestScripts/restore` failed in one whole run, and in none of 20 repetitions. It expected a restored profile to show a text that its contact's running client returns, but nothing made that answer precede the `read`. The output said correctly that texts were awaited. It now waits for the same text.
