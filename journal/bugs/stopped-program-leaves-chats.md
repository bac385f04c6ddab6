# A tab kept showing chats after the program had stopped, and a deletion did not show its message

**Found by** a model that wrote none of the code.

**Cause.** A lost connection only added a banner. Timers run in the program, so expired texts stayed too. The deletion dialog named no message, so a row that moved under the pointer went unnoticed.

**Fix.** Once the event stream has ended and a call fails or takes 2 s, the page drops its state and closes its dialogs. It keeps the texts that only it has. The console does the same. The deletion dialog shows the author, time and text.

**Cost.** An open dialog is lost if the program pauses for over 8 s.

**Test.** `browsertest.TestStoppedProgramLeavesNoChatOnThePage`, `TestStoppedProgramLeavesNoCaseOnTheConsole`, `TestDeletionShowsItsMessage`.
