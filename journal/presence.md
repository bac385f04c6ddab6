# What a phone's opens reveal

## Problem

`hush-bench privacy` showed that no single operator finds a partner, among members who come and go independently. A phone opens the app about 22 times a day, often because its partner just did.
A model of Poisson counts predicted that the entry alone then finds partners in 2 to 73 days. The tool had to run that attack, and the exit's, on the phone workload's schedules.

## Options

| Option | Result |
| --- | --- |
| Real clients on a cluster | Rejected. The attacks need weeks of opens by 400,000 members, and a small population makes them far too easy: 2,400 phones give 1, 4 and 32 days where 400,000 give 2, 10 and 56 |
| Compute the probabilities | That was the model. It assumes uniform members and gives the adversary the exact likelihoods, so it cannot show that an attack works |
| Draw every member's opens, and run the attacks on them | Chosen. 56 days of 400,000 phones take 4.5 core-minutes |

Each attack counts coincidences between a target and every candidate. It ranks by the Poisson deviance from the count that the candidate's own activity predicts, so a busy group does not win by being busy.

## Results

| Attack | Model, in days | Simulation |
| --- | --- | --- |
| Entry: 3, 1 and 0.3 joint sessions a day | 2.2, 11 and 73 | 2, 10 and 56 |
| Entry: meetings at known times | 11 | 8 |
| Exit: an overlapping group | 2.5 | 1, with 85% found |
| Exit: a pseudonym's top partner | 69 | 40 |

The simulation is faster throughout. Its nights are not aligned, so opens spread over 24 hours and not 16, which leaves a third fewer chance coincidences. The exit's first attack also succeeds with any of a group's up to 48 neighbours, and the model asked for a given one.

## Assumptions

- In a joint session the partner opens within 60 s, and in 80% of them closes within 15 s. The attacks know these windows.
- Every member is in 5 groups of 12, whose activity is lognormal. A catch-up reads the groups that were written in 1.2 times the absence, and 1 in 64 of the others, all in one round.
- The exit can follow a group from one day's mailbox to the next. It has already turned each set of groups into a distinct pseudonym, and attributes each direct mailbox correctly. That clustering was not simulated.
- Nobody uses addresses, uploads or outside knowledge.

## Defences

None is built. Staying connected for 0 to 120 s after a close was modelled to delay the entry 2 to 3 times, for 55% more bytes, and a browser freezes a closed app.
Anonymous credentials do nothing, because franking needs the member key at the entry for each write slot. A relay hides the address, and not that key.
Spreading a catch-up's group reads over 30 s was modelled to delay the exit's first attack about 17 times, and would miss the target of 3 s by a factor of ten.

## Equal connection times

The other half of the claim is that the times are all that leaks. The cluster experiment opens phones together after equal absences, of which a third are idle, a third have a backlog and send, and a third also boost, as the control.
It compares the bytes, the writes and the mean times on their links.
