# Late messages, and the reporting window

## An outage failed every message

A text was written until one fragment had 8 receipts, and failed if a query then found it absent. The entry signs receipts while
a later hop is down, so aborted rounds used the attempts up. With hop 3 down for 6 minutes, the page said "Online" and "Saved"
throughout, and all 8 messages failed when service returned.

| Option | Result |
| --- | --- |
| Count only the attempts in rounds that replied | Any one hop could still fail a message by dropping 8 onions, and the member would retry by hand |
| Mark a message late when its next slot is filled | A background client fills one slot in 64 s, and an overloaded one skips rounds |
| A timer in the client | It reads a clock, so the simulated network could not test it |
| **No limit; the session reports the deadline** | Chosen. The session already wakes in every round, with or without slots |

Without a limit a member needs a way to stop, so a text can be cancelled. A write in flight cannot be recalled. The cancellation
reuses the queries that settle a post in a closed group, and can end in `delivered`.

`retrying` means "not acknowledged", so a stored message whose reply is slow has that state too. A committed decision could
hide that, but it would also hide an onion that a hop dropped.

## The sender chose the window

The window runs from the head's round, which the trailer binds, so it cannot start at arrival. By withholding the last fragment, a
sender delivered a new message that was reportable for 10 minutes. The first guess was that this was the only such path. There were six more:

| Path | Rule |
| --- | --- |
| A request whose `first_round` points at month-old texts | Texts count from a day before the request |
| The same from an existing contact, whose old texts had no hints | The probe starts a day before the request |
| An admin withholds a new member's snapshot | Posts count from a day before the snapshot |
| An envelope does not decrypt, and its sender answers the resend request a month later | The wait counts toward the day. A later answer gives the notice of a lost message |
| A reply quotes an old text. Refusing empty replies was not enough: a space does as well | The quotation shows only a link after a day |
| A repeated name with a high sequence number replaces newer evidence | The later round stays |

The limit is one day, not the two days of grace, because a write without a hint can wait another day in a daily mailbox.
An honest sender who was interrupted for longer writes the old fragments again, where it used to fail after 30 days.

One path remains. A sender who writes faster than the recipient reads delays its own later messages, for as long as the recipient does not block it.
