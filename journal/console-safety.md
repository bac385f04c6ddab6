# Keeping the console on the right member and the right text

## Problem

The selected case was state of its own. After a search for one member, or after a new report replaced a closed case, the pane kept another
member with live buttons. Separately, the console marked every invisible character, which changes how text is ordered: a threat stored
backwards with U+200F before each letter was a sentence to its victim, and reversed letters to the moderator.

## The pane

| Option | Result |
| --- | --- |
| Clear the selection in each handler | Leaves slow and failed calls, and every handler written later |
| Always select the first row | A poll can replace the member between reading and clicking |
| **Keep each response with its request, and render it only while that request is current. Show a case only if its sender has a row** | Chosen. A case that leaves the list leaves an empty pane |

A search had a second route to the wrong member: it matched a fingerprint inside another sender's text. A whole ID now matches only its owner.

One wrong step: letting a senior's batch include escalated cases made "Select all" on trivial spam dismiss an escalated threat, which an
existing browser test caught. Escalated cases now join only a batch that starts from one.

## The text

The page uses the chat's own function, with the exact characters behind a control. Most terminals ignore direction, so dropping the marks would
print the threat backwards, and printing all lines in visual order would reverse Arabic in the terminals that do apply it. The commands
reorder only segments without right-to-left letters that have two or more left-to-right runs. A sender can still arrange text by where the member's lines wrap.

## Senior rulings

A "last ruling" flag can be overwritten: a junior repeats the suspension on another case, and then ends their own. The rule reads the member's
audit entries instead, which also covers rulings made before it existed. A suspension that has no entry, after a rollback, counts as a senior's.

## Which invite admitted a member

Moderation did not store this, because it is the membership list of whoever handed out the invite. Without it, a suspended member rejoins with
the same code. Encrypting it does not help, since moderation holds every key. It is stored under the day on which the invite expires, so
one range deletion removes it a report window later, and no query lists it by invite.

## The reason for a sanction

| Option | Result |
| --- | --- |
| The report's category | A sender who threatened one person and spammed others learns who reported |
| Free text | Invites quoting the message, and the entry would read it |
| **One of three reasons, or the general one, chosen by the moderator** | Chosen. The entry learns the choice |

The contact is free text that members act on, so moderation signs it.
