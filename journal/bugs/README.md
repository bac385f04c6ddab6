# Bugs by class

Each entry is listed under its main cause, as a model judged it. After the third bug of one class, change the design instead of adding a fourth patch.
An entry names the tests of its time. Those of a replaced mechanism were deleted with it.

## Profile restores, copied files, log replay and resend requests

- [A backup from during a membership ignores its logged end](backup-ignores-logged-end.md)
- [The replay of the log undid a choice, or a choice undid the log](choice-before-replay.md)
- [Copied files blocked or removed a nickname's former holder (partly open)](copied-files-block-wrong-member.md)
- [Copied files sent a display name that the member had replaced](copied-files-display-name.md)
- [Copied files sent a text to a nickname's former holder](copied-files-nickname.md)
- [Files that were copied during a run lacked the member’s own texts](copied-files-own-texts.md)
- [Files that were copied during a replay did not say that they were outdated](files-copied-during-a-replay.md)
- [Joining or leaving a group just after a restore used the backup's state](group-action-before-replay.md)
- [A restore 17 days after the loss recovered no later contact, block or name](late-restore.md)
- [A restored member had left a group that still listed it](logged-departure-not-sent.md)
- [After a loss by the servers, old profile files did not notice a later run](lost-run-entry.md)
- [A restore dropped or lengthened the interval of a timer](merged-timer-interval.md)
- [A check of nicknames hid the expiry of unread texts](paused-run-hides-expiry.md)
- [A queued post suppressed a restored member's departure](post-suppresses-departure.md)
- [A restore marked a post `delivered` that the group had refused](refused-held-post.md)
- [A restore makes an active chat pending until its contact is online (open)](replayed-offer-pending.md)
- [Copied files repeated a declined or revoked request under a new name](resealed-request-repeats.md)
- [A text after a resealed request waited for its author](resealed-request-strands-text.md)
- [A restore lost the text of a former contact who had been unblocked](restore-after-ended-block.md)
- [A restore lost a declined request](restore-declined-request.md)
- [A restore drops an admin's queued renewals](restore-drops-renewals.md)
- [A restore dropped a departure that waited for a post](restore-drops-waiting-departure.md)
- [A restore lost the posts of a membership that had ended](restore-ended-membership.md)
- [A restore forgot the reports that followed the backup](restore-forgets-reports.md)
- [A restore returned the member's own disappeared text, without an expiry](restore-holds-disappeared-text.md)
- [A restore lost a new contact’s interrupted long text](restore-interrupted-text.md)
- [A restore discarded posts from before a block](restore-posts-before-block.md)
- [A restored admin replays a discarded branch](restore-replays-discarded-branch.md)
- [A restored profile's new text could not be decrypted](restore-reuses-session.md)
- [A restore brought back texts that had disappeared or were deleted](restore-revives-texts.md)
- [A restored admin revoked its own group link](restore-revokes-group-link.md)
- [A group that was joined through a second link stayed pending after a restore](restore-second-group-link.md)
- [A restore skipped some of the member’s own texts](restore-skips-own-texts.md)
- [A restore lost the texts that preceded an acceptance](restore-texts-before-acceptance.md)
- [A restore did not recover a direct threat from before a block](restore-texts-before-block.md)
- [A restore lost a contact’s texts beyond 4,096](restore-unreadable-overflow.md)
- [A restored admin never welcomed a member whom its lost copy had added](restored-admin-omits-welcome.md)
- [After a restore, a nickname named the wrong member](restored-nickname.md)
- [A restored profile erased the key of a group's only admin](restored-only-admin-leaves.md)
- [Revoking a link just after a restore erased its requests](revocation-before-replay.md)
- [A second restore lost a report that was made just after the first](second-restore-loses-report.md)
- [A wrong clock put a restored profile’s messages before its earlier ones](sequence-wrong-clock.md)
- [A restored profile’s text preceded one that a fast clock had dated](unlogged-sequence-lead.md)
- [A logged deletion erased a text that followed the restore](deletion-erases-restored-text.md)
- [Short runs never refreshed the last settings of a large profile](short-runs-refresh.md)
- [Short runs logged no checkpoint, so a restore lost a group](short-runs-log-no-checkpoint.md)
- [Copied files missed a text that was sent right after a restore of the servers](text-before-repeated-log-entry.md)
- [A restore lost texts that arrived during the replay, and a former contact’s](texts-during-replay.md)
- [A replayed deletion of a chat dropped a later text](replayed-deletion-drops-later-text.md)
- [Texts of a deleted chat after a restore](deleted-chats-after-a-restore.md)
- [A client took its own late log entry for another copy's](late-log-entry-is-foreign.md)
- [A log entry that spanned a loss was never written again](log-entry-spans-a-loss.md)
- [A loss by the servers removed a group from the profile log](loss-removes-group-from-log.md)
- [A move discarded a confirmed removal](move-discards-changes.md)
- [A move erased the texts that were confirmed while it ran](move-erases-confirmed-texts.md)
- [After a move, a renamed request waited for the confirmation](move-holds-renamed-request.md)
- [An old backup returned texts that were deleted for everyone](old-backup-returns-deleted-for-everyone.md)
- [A short run let blocks and deletions expire without a notice](partial-refresh-hides-expiry.md)
- [A pin's copy carried an edit that its author had cancelled](pin-copy-of-unsent-edit.md)
- [A restore dropped unread disappearing texts, and returned read ones](read-mark-and-restore.md)
- [An old backup returned a read text after 33 runs](read-registers-of-short-runs.md)
- [A wrong file deleted the only copy of a moving profile](restore-deletes-moved-backup.md)
- [A restored admin admitted a removed member](restore-forgets-removals.md)
- [A restore ignored an agreed timer](restore-ignores-agreed-timer.md)
- [A restored admin could not send its description or its pinned posts](restore-loses-own-pins.md)
- [A restore returns a text that was recently deleted for everyone](restore-returns-recent-deletion.md)
- [A restored author reverts its pin to the text from before an expired edit](restore-reverts-pin.md)
- [A restore misordered the chats, and showed read texts as unread](restore-shuffles-chat-list.md)
- [A move or a restore turned the screen lock off](restore-turns-lock-off.md)
- [A restored profile read nothing while a shard was full](restore-waits-for-full-shard.md)
- [A restore delivered a retried text a second time](retried-text-delivered-twice.md)
- [A snapshot sent an uploaded file a second time](snapshot-repeats-uploaded-file.md)
- [A restore returned an expired text whose edit was read after the backup](restore-returns-read-edit.md)

## State that was updated in order of arrival

- [A member missed the correction of a notice](unnoticed-edit.md)
- [Edits and pinned copies outlived their text](derived-texts-outlive-erasure.md)
- [An author showed its interrupted post before the readers did](interrupted-post-position.md)
- [A suspended member could accept a request](accept-while-suspended.md)
- [A block did not stop a queued acceptance, name or offer](block-queued-name.md)
- [A block did not stop a queued request](block-queued-request.md)
- [A text from during a block appears after the unblocking](block-slow-clock.md)
- [A blocked member's long post stayed readable in the profile](blocked-post-plaintext.md)
- [Reinstatement released a change that a suspended admin had queued](change-queued-before-suspension.md)
- [A contact could make a reader drop another member's post](contact-hides-post.md)
- [Declining a former contact’s disappearing text destroyed its evidence](declined-text-disappears.md)
- [A deleted long post stays in the profile](deleted-post-fragments.md)
- [Deleting a former contact's newest text hides the earlier ones](deleted-request-text.md)
- [A post failed for a restriction that had ended](ended-restriction-fails-post.md)
- [A sender's text disappeared after the contact had withdrawn from the timer](expiry-before-withdrawal.md)
- [A member can see a false timer for 30 s after an unblocking](false-timer-after-unblocking.md)
- [A block discarded its admin's rename of a group](group-name-during-block.md)
- [The earlier of two renames could win, and a new member could keep the previous name](group-rename-order.md)
- [A catch-up stores an author's texts out of order](history-order.md)
- [After an unblocking, a group kept the member’s earlier name](name-during-block.md)
- [Accepting a member who also asked through a group lost their texts](offer-after-request.md)
- [`contact ask` bypasses the limit of 32 requests](offer-quota.md)
- [Revoking a link while offline dropped its unfetched requests](offline-revocation.md)
- [A sender saw a timer on a text that its recipient kept](overtaken-timer-withdrawal.md)
- [A text from before an acceptance was delivered and not shown, or failed and shown](pending-text-state.md)
- [A block discarded earlier posts that were not yet fetched](post-before-block.md)
- [A rename during a suspension never reaches contacts](rename-while-suspended.md)
- [A member who had joined again was still told of its removal, or to ask another admin](stale-group-notices.md)
- [Read texts become failed, and an expired one stays delivered](states-after-acceptance.md)
- [A suspended admin could queue changes, which reinstatement released](suspended-admin.md)
- [A text that followed a dead request was dropped without a mark, or caused a false warning](text-before-deleted-request.md)
- [The two copies of a text had different timers after a timer was chosen again](timer-chosen-again.md)
- [A timer from before a block was taken for the current one](timer-from-before-a-block.md)
- [Texts that were sent without a timer disappear](timer-without-agreement.md)
- [A text for a revoked link raises a warning without any loss of data](warning-after-revoked-link.md)
- [A new member read a post that the admin's history showed before the addition](post-before-addition.md)
- [A group got a name that its admin had replaced](replaced-group-name-is-sent.md)
- [Deleting a chat during a catch-up dropped edits](chat-deletion-drops-early-actions.md)
- [A request and a pin's copy ignored a deletion for everyone](deleted-content-reachable.md)
- [A cancelled reaction kept a deleted post pinned](deleted-post-pinned-by-reaction.md)
- [A deleted post stayed pinned, or its unpinning named an admin](deleted-post-stayed-pinned.md)
- [An edit of a pinned post's caption hid its file from new members](long-caption-edit.md)
- [Open: a contact backdates the end of a timer](open-group-disagreements.md)
- [Edits without a target grew a reader's profile without a bound](orphaned-edits-have-no-bound.md)
- [A later admin could not delete a pinned post](pinned-copy-not-deletable.md)
- [A timer erased an edit that nobody had read](timer-erases-unread-edit.md)
- [Timers started for texts that nobody had seen](timers-of-unshown-texts.md)
- [A contact could fail delivered texts, and remove running timers](unbounded-contact-rounds.md)
- [An absent member was not told of a lost action](absent-member-misses-lost-action.md)

## Group joins, departures and removals

- [An admin listed a returning member who had no keys](listed-member-without-keys.md)
- [`accept-all` added a removed member, if the admin had joined after the removal](accept-all-readmits.md)
- [A member who had deleted a pending group was listed in it](deleted-pending-group-joins.md)
- [Leaving a group discarded its unread posts](departure-discards-backlog.md)
- [Leaving a group erased the posts that waited for an unblocking](departure-erases-deferred-posts.md)
- [A dishonest member or admin could exclude a member, replay a post or end deniability (partly open)](dishonest-group-members.md)
- [Accepting a member's earlier request expelled that member](earlier-request-expels.md)
- [A departure that failed discarded every unread post](failed-departure.md)
- [A held post that was retried after a new join was `delivered`, and nobody showed it](held-post-after-join.md)
- [A newer admin accepted a request whose author had erased its key](later-admin-accepts-erased-key.md)
- [A lost or refused copy of a skipped post was not written again](lost-copy-of-skipped-post.md)
- [One malformed welcome made a client panic at every start](malformed-welcome.md)
- [Accepting a withdrawn request refused the member's newer one](older-approval-refuses-request.md)
- [A post after a join was delivered, and the new member never saw it](post-after-join.md)
- [Refusals could fill an admin's outbox](refusals-fill-outbox.md)
- [A removed member posted and read for 72 s, if another change preceded the removal](removal-after-change.md)
- [`accept-all` readmitted a member who had left just before its removal](removal-after-departure.md)
- [A removal could not undo a queued acceptance](removal-misses-queued-addition.md)
- [An admin accepted a request whose author had erased its key](request-with-erased-key.md)
- [A skipped post is missing while its author may not post (open)](restricted-author-skipped-post.md)
- [A requester whom two admins accepted lost the posts between the approvals](second-approval.md)
- [During a flood, a member kept a post under another tag](second-tag-in-a-flood.md)
- [A member who adopted a snapshot lacked the posts of the versions before it](snapshot-skips-posts.md)
- [A new member read a post from before its acceptance](post-overtaken-by-addition.md)
- [An admin's texts waited for its upload](addition-waits-for-upload.md)
- [An admin admitted a request that another had declined](declined-request-admitted.md)
- [A departure failed a queued vote](departure-fails-queued-vote.md)
- [A departure was shown as a removal](departure-shown-as-removal.md)
- [A handover left a request pending for good](handover-orphans-request.md)
- [A late welcome dropped the welcomer's votes](late-welcome-drops-responses.md)
- [A member who had missed actions showed its totals as complete](missed-actions-shown-as-complete.md)
- [A removal that followed a departure bound one admin](removal-after-a-departure.md)
- [Withdrawing a request to rejoin erased the earlier history](withdrawal-erased-history.md)

## Forked, lost and expired group changes

- [A member who was away lacked posts after brief losses](resynchronization-drops-backlog.md)
- [Repeated brief restores forked a group with one admin](repeated-brief-losses.md)
- [An admin who read a discarded removal stayed out](admin-not-readmitted.md)
- [A change whose notice was lost let a refused post count as delivered](change-without-notice.md)
- [With Data saver, posts are slower once in six hours (open)](data-saver-repair-probes.md)
- [A loss erased a departure whose author had deleted the chat](deleted-chat-loses-departure.md)
- [A member who read a discarded removal stayed out](discarded-removal-stays.md)
- [After an expired change, a member lacked posts and showed a removed member's](expired-group-change.md)
- [A lost change caused `group_diverged` without a fork](false-diverged-notice.md)
- [A fork claim remained after the last member of its branch had left](fork-claim-after-departure.md)
- [A member who joined a forked group had no warning](joiner-of-forked-group.md)
- [A group listed a departed member as its only admin](last-admins-leave.md)
- [One member's change of branch ended the warning of a fork](link-ends-fork-warning.md)
- [A restore erased a removal or a departure, or forked a group for good](lost-group-change.md)
- [A merge sent later posts to a removed member, repeated a removed admin's removals, or never ended](merge-after-lost-role.md)
- [A second outage separated a change from its notice](notice-in-second-outage.md)
- [A short outage separated a background admin's change from its notice](notice-of-background-admin.md)
- [A member who had missed over 32 changes lacked posts](over-32-expired-changes.md)
- [A returning reader showed a post that followed a lost removal](post-before-repeated-removal.md)
- [A departed author's post had the wrong state, or vanished unmarked](post-of-departed-author.md)
- [A later promotion ended a readmission](promotion-ends-readmission.md)
- [The roster kept a member who was not readmitted](readmission-keeps-absent-member.md)
- [A rival of a lost change kept a departed admin listed, or failed a post that was shown](rival-of-lost-change.md)
- [A post is dropped if its author's earlier proofs have expired](expired-author-proof.md)
- [A departure expires while every admin is away](expired-departure.md)
- [Pins and names are not recovered once their records have expired](expired-pins-and-names.md)
- [A requester whose welcome has expired stays pending](expired-welcome.md)
- [Open: a decline expires while its admin is away](expired-decline-of-absent-admin.md)
- [A post that a short run had buffered ends the hold on posts](old-post-confirms-expired-version.md)
- [An addition that was proposed again sent no welcome](reproposed-addition-unwelcomed.md)
- [A run of one second hid what then expired](short-run-hides-expiry.md)
- [An admin who was away admitted a member whose decline had expired](expired-decline.md)
- [A request or its refusal expires, and the requester stayed pending](expired-request-or-refusal.md)
- [Two skipped rounds made every member probe all of its groups](skipped-rounds-probe-every-group.md)

## Retransmission after a loss by the servers

- [After the loss of a shard, recent and new texts waited behind copies of old ones](backlog-of-copies.md)
- [With Data saver, a shown text became `cancelled` after a loss](cancelled-before-index.md)
- [A text that its recipient shows becomes cancelled](cancelled-but-shown.md)
- [Copies after a loss show the wrong one of their sender's names](copies-invert-names.md)
- [One post opened two cases](copies-open-two-cases.md)
- [A post is shown twice when its author returns after a month](expired-attempt.md)
- [A post that the servers had lost stayed `delivered`, and was not written again](lost-post-after-join.md)
- [A lost post did not reach a reader who was removed later, and nobody was told](lost-post-before-a-removal.md)
- [After a rollback, a leaving author's post was missing outside its gap](lost-post-of-leaving-author.md)
- [A requester stayed `pending` for good if the servers lost its welcome](lost-welcome.md)
- [A second restore from a newer backup left its texts unread](newer-backup-hides-texts.md)
- [After an accepted loss, a delivered post was shown a minute late](post-stalls-after-loss.md)
- [After an accepted loss, each request queued 192 reminders](reminders-after-loss.md)
- [A report that spanned a loss was `submitted` and never assembled](report-spans-loss.md)
- [A second loss erased the only hint of a delivered text](second-hint-lost.md)
- [New texts waited behind over 1,500 copies, and behind copies of snapshots](texts-behind-copies.md)
- [A removed member's lost edit held for some members](lost-edits-split-members.md)
- [A post that was written again had another position and timer](rewritten-post-origin.md)
- [A member who is removed just after an outage showed a post at another position](origin-follows-a-removal.md)
- [A lost post with many unanswered attempts had two positions](origin-after-pruned-attempts.md)
- [After an accepted loss, a new text waited behind up to 32 copies](text-behind-a-few-copies.md)

## Slots, clocks and Data saver in the client

- [A slot budget stayed spent after a clock fault](budget-after-clock-fault.md)
- [An entry clock before the genesis silenced its members](clock-before-genesis.md)
- [With Data saver, a join took up to 20 minutes](data-saver-join.md)
- [A text that was written while the entry's clocks were ahead outranked later messages](entry-clock-dates-messages.md)
- [After the entry's clocks were briefly ahead, members sent nothing for minutes](entry-clock-silences-members.md)
- [A starved client showed `retrying` late](late-deadline-check.md)
- [`IsLive` stayed true while no relay ran](live-without-relays.md)
- [With Data saver, one long text held back every read and report](long-text-starves-data-saver.md)
- [An outage or a full shard leaves a message `retrying` (open, by design)](no-final-state-in-outage.md)
- [A query's time showed whether the previous one was real (partly open)](query-time-on-one-core.md)
- [A text stayed `queued` through an outage](queued-while-querying.md)
- [The owner of a flooded link could miss all of a requester's reminders](reminders-missed.md)
- [A client that resumed from sleep did not catch up](resume-without-catch-up.md)
- [With Data saver, a check of reports blamed a working network](slow-refresh-blames-network.md)
- [A member whose uplink slowed was no longer admitted](slow-uplink-never-admitted.md)
- [A catch-up never ended on a slow uplink](slow-uplink.md)
- [Withheld replies revealed a recipient's bucket](unlimited-retries.md)
- [A client did not notice an outage](unnoticed-stall.md)
- [With Data saver, a reply took two minutes, and leaving lost it silently](data-saver-reply-unsent.md)
- [Nothing was sent over a slow link](slow-link.md)
- [A busy phone leaves posts unread, and a photo at 0 bytes](busy-phone-starves-reads.md)
- [A member was shown as caught up before it had read](caught-up-early.md)
- [Data saver never uploaded a reported file](data-saver-report-copy.md)
- [An upload never finished on a slow link](slow-link-never-uploads.md)
- [A disappearing photo was erased while it waited for its download](timer-ends-before-download.md)
- [After an interrupted catch-up, each version of a group took 20 to 100 s](interrupted-catch-up-probes-every-day.md)
- [A catch-up wave that missed its round was repeated for good](late-wave-repeats-forever.md)
- [No text leaves a slow uplink after its path has become longer](longer-path-on-slow-uplink.md)

## The reporting window, and the reporter's state

- [A late admin shortened a new member's time to report other authors' posts](late-admin.md)
- [A delivered text is discarded if its resend takes over a day](late-resend.md)
- [A new member whose snapshot was over a day late discarded the posts in between](late-snapshot.md)
- [A reporter missed a resolution, and kept `overdue`](missed-resolution.md)
- [A member with many open reports never saw the last ones' resolutions](refresh-skips-reports.md)
- [A report past its window kept taking the day's first token](renewal-after-window.md)
- [An interrupted renewal reopened a dismissed case](renewal-reopens-case.md)
- [A renewal takes the day's first priority token (partly open)](renewal-takes-first-token.md)
- [A report that preceded the reading of a renewal stayed `expired`](report-before-renewal.md)
- [A reporter can be identified in three ways (open)](reporter-identification.md)
- [A sender can shorten the reporting window (open)](shortened-window.md)
- [A twice interrupted text had another tag for its author](twice-interrupted-text.md)
- [A reporter who was offline for 30 days never got the verdict](verdict-after-absence.md)
- [`WaitVerdict` returned just before the verdict](verdict-after-expired-resend.md)
- [A restart ended the wait for an earlier attempt's verdict](verdict-wait-after-restart.md)
- [An admin could shorten the reporting window of its posts by withholding a welcome](withheld-welcome.md)
- [A deletion made a fresh edit of an old message unreportable](deleted-edit-deadline.md)
- [An edit first appeared when its reporting window had ended](edit-shown-after-its-window.md)
- [An outage of over two days expires a report that was submitted in time](outage-expires-report.md)
- [A member's reaction erased another's revoked one](own-reaction-erased-evidence.md)
- [A reaction in a timer's last seconds left no time for a report](reaction-in-last-second.md)
- [A reported file missed its case](report-copy-wrong-case.md)
- [Messages that disappeared under the report's dialogs lost their evidence](report-dialog-lost-evidence.md)
- [The mailbox operator can pair a report with its copy (open)](report-is-paired-with-its-copy.md)
- [A threat without a priority token stayed behind a flood](report-never-got-a-token.md)
- [A deletion during the download left no file to report](report-without-its-file.md)

## Earlier releases

- [A case of an earlier release did not recognize moved reports and copies](earlier-cases-after-upgrade.md)
- [A restore lost the reports of an earlier release](earlier-reports-not-copied.md)
- [A lost welcome from before the upgrade is not written again (open)](lost-welcome-of-earlier-release.md)
- [Clients of the first release and upgraded ones lost texts in new contacts](release-1-contacts.md)
- [An ignored requester's texts stayed delivered after it upgraded and asked again](release-1-ignored-requester.md)
- [A text of the first release was not written again after a loss (partly open)](release-1-lost-text.md)
- [An upgraded client sent the first release's queued request, which was ignored (partly open)](release-1-queued-request.md)
- [A first release's texts to a new contact stayed hidden after its upgrade](release-1-text-without-seed.md)
- [A shard removed before the upgrade let resharding count reports again](removed-shard-cursor.md)
- [A group request from before the upgrade, accepted after it, separated the member from the group](request-before-upgrade.md)
- [A resend without a verdict reopened a case of an earlier release (partly open)](resend-without-earlier-verdict.md)
- [A resolution from before the upgrade could not be repeated](resolution-before-upgrade.md)
- [A restore undid settings that were changed before the profile log existed](restore-undoes-release-1-settings.md)
- [The upgrade procedure stopped a group that had a dead replica](upgrade-with-dead-replica.md)
- [`hush node resume` timed out if it preceded the chunk store's start](resume-misses-chunk-store.md)
- [Live reads ended during an upgrade](shares-for-earlier-front.md)
- [Upgraded clients accepted servers of an earlier release](earlier-server-ignores-fields.md)

## One-shot and forwarded commands

- [A `hush read` whose output fails starts the timer](failed-read-starts-timer.md)
- [A command that goes through `hush run` ignores `--timeout`](forwarded-timeout.md)
- [A one-shot command ended before it had repeated a lost removal](one-shot-omits-repetition.md)
- [One-shot commands did not recover texts](one-shot-omits-resend.md)
- [One-shot group commands refused for an outdated roster](one-shot-uses-old-roster.md)
- [`hush reports` timed out while moderation was down](reports-during-outage.md)
- [A one-shot command refused a reinstated member](stored-suspension.md)
- [A command confirmed a revocation that had failed](failed-revocation-confirmed.md)
- [A forwarded command wrote a file over the running client's output](forwarded-output-path.md)
- [The first run after a one-shot command probes every group](paused-run-causes-probes.md)
- [The page and the commands said "done" while work was unsent](unsent-work-had-several-lists.md)

## Web pages

- [A cancelled dialog opened its chat later](cancelled-dialog-opens-chat.md)
- [A cancelled reload hid an unconfirmed text](cancelled-reload-closes-chat.md)
- [A moderator closed a case that had changed unseen](case-changed-unseen.md)
- [Back hid an unsent text in a disconnected page](closed-chat-hides-unsent-text.md)
- [Closing a dialog hid the result of its call](closed-dialog.md)
- [A double-click acted on two rows](double-click-second-row.md)
- [An escalated case hid a threat](escalation-hides-threat.md)
- [The page started the timers of unseen texts when the visible ones expired](expiry-skips-unread-texts.md)
- [The page started the timers of late texts above the screen](late-text-marked-read.md)
- [Drafts were lost](lost-drafts.md)
- [The console's pane, row and search disagreed](pane-and-row.md)
- [A paused program hid sent texts](paused-program.md)
- [Senders were on no page of the queue](queue-page-gap.md)
- [A chat that became read-only hid its draft](read-only-chat.md)
- [A refused action's effect or error was not shown](refused-action-error.md)
- [A reply started the timers of unseen messages](reply-starts-timers.md)
- [The page repeated a send to a restarted program](resend-to-restarted-program.md)
- [Searches missed phrases, or never ended](search-spacing.md)
- [Six tabs hung the page](six-tabs.md)
- [A second tab kept an outdated name, and a deleted chat's draft](stale-input-in-second-tab.md)
- [Verify showed an earlier file's verdict](stale-verdict.md)
- [A stale page undid another moderator's suspension or reinstatement](standing-changed-unseen.md)
- [The page told a suspended member that a report was on its way](suspended-reporter-page.md)
- [The announcements switch briefly showed its old value](switch-shows-old-value.md)
- [A stored text returned to the text box](unconfirmed-send.md)
- [A chat other than the clicked one got the focus](wrong-chat-opened.md)
- [The chat list showed a held text as sent](held-text-in-chat-list.md)
- [Padding hid a threat from the moderator](padding-hides-threat.md)
- [A tab kept showing chats after the program had stopped, and a deletion did not show its message](stopped-program-leaves-chats.md)
- [Back with a dialog over the chat list left the page](back-leaves-the-page.md)
- [An admin who stayed in a group saw no sign of waiting requests](requests-not-visible.md)
- [A catch-up replaced the visible posts every 2 s](backlog-replaces-visible-posts.md)
- [A move to another device dropped drafts, and warned of a restore](move-looks-like-a-restore.md)
- [Cancel did not stop photos that were being prepared](cancel-still-sent.md)
- [With fingerprinting protection, a photo left as stripes](canvas-noise.md)
- [The console hid a related case's text, line breaks and a colleague's claim](console-hid-text-and-claims.md)
- [Dialogs and a draft's quotation kept a removed text](dialog-kept-removed-text.md)
- [A double click voted, and withdrew the vote](double-click-withdraws-vote.md)
- [Forward sent parts that its dialog had clipped](forward-hid-parts.md)
- [Forward sent an edit that the member never saw](forward-unseen-edit.md)
- [A group could take the name of another chat](group-imitated-a-chat.md)
- [The screen lock discarded a voice note](lock-discards-voice-note.md)
- [The page offered a deletion that it refused, took a blank edit, and blamed an admin for an unpinning](misleading-post-controls.md)
- [A pasted photo went to the previous chat](photo-to-previous-chat.md)
- [A HEIC photo left with its location before the warning](picture-before-its-warning.md)
- [Quick changes of a setting failed in the web app](preferences-replaced-while-read.md)
- [A private window let a member join without a warning](private-window-join.md)
- ["Backup saved" followed a download that the browser refused](refused-download-ends-reminder.md)
- [A reload as a join ended dropped the group's request](reload-drops-join-request.md)
- [A reload silently lost texts that had left the box](reload-loses-submitted-texts.md)
- [The report's dialog hid the reason, and omitted an edited caption's photo](report-dialog-omissions.md)
- [Small omissions of the member's page and of file names](small-page-omissions.md)
- [A stale tab erased a running profile](stale-tab-erases-profile.md)
- [The web app does not warn of an unsent report](unsent-report-has-no-warning.md)
- [After a forced reload, Update kept the old release](update-after-forced-reload.md)
- [The page had no way to report a withdrawn reaction](withdrawn-reaction-control.md)

## Command input, output and local files

- [A backup replaced any file](backup-replaces-any-file.md)
- [`contact block NAME` blocks nobody](block-by-name.md)
- [A second concurrent Close returned early](concurrent-close.md)
- [Two concurrent changes of the passphrase both succeeded](concurrent-passphrase-changes.md)
- [A damaged profile.key prevented a restore into its directory](damaged-key-file.md)
- [`--exact` did not mark U+2800](exact-omits-blank-braille.md)
- [`report --export` and `--proof` replaced any file](export-replaces-any-file.md)
- [`mod show --save-attachment` replaced any file](saved-attachment-replaces-any-file.md)
- [`report --export` replaced a saved proof](export-replaces-proof.md)
- [A `send` that failed on a full disk was delivered](failed-send-is-queued.md)
- [A disk that filled during a join used up the invite](join-disk-failure.md)
- [`profile backup ../FILE` wrote another file than `restore ../FILE` read](output-path-through-symlink.md)
- [`check-proof --json` altered a text that is not UTF-8](proof-json-omits-bytes.md)
- [A repeated report ignored an unknown category](repeated-report-category.md)
- ["Report again" counted as a second reporter](repeated-report-counted-twice.md)
- [A report's JSON lacked the exact bytes of invalid UTF-8](report-json-alters-text.md)
- [The command could not raise the category of a deleted message's report](report-of-deleted-message.md)
- [Killed commands left secrets in temporary files](temporary-secret-files.md)
- [Folding missed case pairs, and removed marks that are no accents](folding.md)
- [A join retried with another passphrase deleted the admitted key](join-retry-passphrase.md)
- [The profile depended on its file system](journal-file-and-file-systems.md)
- [Proxy variables were ignored](proxy-ignored.md)
- [An animation lost all frames but the first](animation-first-frame.md)
- [A backup needed four times the profile's size in memory](backup-needs-four-times-the-profile.md)
- [Deleting a chat needed its size in free space](chat-deletion-needs-free-space.md)
- [Erasing a profile left the damaged one that it had replaced](erase-left-damaged-profile.md)
- [The commands refuse some JPEGs, and the page ignores a WebP's orientation (open)](image-decoder-limits.md)

## Operator commands and topology edits

- [`cluster apply` left the keys and records of removed nodes on disk](apply-keeps-removed-replicas.md)
- [Two concurrent edits were both published as one version](concurrent-publish.md)
- [Credentials stopped working once moderation's replicas had moved](credential-addresses.md)
- [A node that had left the topology kept its keys and records](departed-node-keeps-keys.md)
- [A mistaken `partition_count` stalled the network after its reversal](excessive-partition-count.md)
- [A failed proposal could revert a later topology](failed-proposal-wins.md)
- [A forced or bundled topology forked the network's](forced-topology-fork.md)
- [An interrupted `operator bundle` could not be repeated](interrupted-bundle.md)
- [An interrupted first `cluster up` could not be repeated](interrupted-cluster-creation.md)
- [A repeated `publish` reported success for an edit that it had discarded](interrupted-edit-replacement.md)
- [An interrupted first `node bootstrap` could not be repeated](interrupted-first-bootstrap.md)
- [An interrupted `operator init` could not be repeated](interrupted-init.md)
- [An interrupted `cluster apply` or `node bootstrap --keep-state` could not be repeated](interrupted-operator-commands.md)
- [An identity file with a byte order mark was refused](key-file-encoding.md)
- [A killed `cluster restart` or `cluster start --bootstrap` failed when it was repeated](killed-cluster-command.md)
- [A node that stayed in the topology erased the only copy of a state](listed-node-erases-only-copy.md)
- [Nodes never found control replicas that had all moved](moved-control-replicas.md)
- [`node check` accepted a configuration under which the node failed](node-check-old-topology.md)
- [`operator publish` reverted a newer topology, and `operator sign` skipped its quorum check](outdated-topology-edit.md)
- [Edits on both sides of a partition forked the topology](partition-forks-topology.md)
- [`cluster apply` made a worker a replica without its key](promoted-worker.md)
- [Nodes ignored a new `public_address`](public-address.md)
- [`operator sync` kept a received topology that the network had ignored](received-topology-version.md)
- [Removing an entry shard excluded offline members and earlier invites](removed-entry-shard.md)
- [A replica that the topology removed was never erased](removed-replica-not-erased.md)
- [An interrupted `operator restore` could not be repeated](repeated-operator-restore.md)
- [`operator publish` accepted the number of a removed shard](reused-shard-number.md)
- [Reverting a failed `cluster apply` left the wrong nodes running](reverted-apply.md)
- [A stale address cache made a new credential unusable](stale-address-cache.md)
- [`operator sync` discarded an edit without saying so](sync-discards-edit.md)
- [`operator sync` discarded a signed edit without saying so](sync-discards-signed-edit.md)
- [`sync` through a worker forked the topology](sync-through-worker.md)
- [`cluster up` did not return after an interrupted `cluster apply`](up-after-interrupted-apply.md)
- [A worker's bundle could hold the identity key](worker-bundle-identity-key.md)
- [`hush cluster status` named a long-decided round as delayed](status-names-a-decided-round.md)

## Servers after a rollback or a loss of disks, and key backups

- [An accepted loss of the mailbox nodes announced one round](accepted-loss-announces-one-round.md)
- [A key backup rebuilt at most 3,000 cases](backup-case-limit.md)
- [After the loss of mailbox control, stored texts were never read](control-loss-hides-messages.md)
- [A restore after a fast clock gave two directories one serial](directory-serial-reused.md)
- [An empty entry shard admitted suspended members](empty-shard-admits-suspended.md)
- [A restart of a dedicated front could lift a suspension](front-restart-lifts-suspension.md)
- [`import-keys` refused a valid backup after the loss of every server](import-after-total-loss.md)
- [`export-keys` succeeded without the keys that moderation had lost](incomplete-key-export.md)
- [After an accepted loss that ended with an abort, a shard reused record indexes](index-reused-after-abort.md)
- [One recovery of moderation invalidated its key backup](key-backup-after-recovery.md)
- [Recovered moderation erased keys before their import](keys-erased-before-import.md)
- [A loss under an earlier acceptance was announced in a round that members had passed](loss-under-earlier-acceptance.md)
- [A lost shard did not announce the records that it had imported](lost-imports-not-announced.md)
- [A new mailbox control group let an undrained shard be erased](new-control-releases-shard.md)
- [A shard replaced the only record of a suspension](peer-list-erases-suspension.md)
- [A rollback during an outage lost a resolution without notice](queued-resolution-lost.md)
- [After the loss of a draining shard, new messages were never shown](reassigned-partitions-reuse-indexes.md)
- [The restore procedure omitted a replica that had been replaced](restore-before-replacement.md)
- [A restore from before a shard's removal stopped the network for good](restore-before-shard-removal.md)
- [After a restore, members used a directory that the network had lost](restore-loses-directory.md)
- [`node resume` discarded a survivor's state](resume-before-survivor.md)
- [`node resume` failed if a learner was dead](resume-dead-learner.md)
- [A rolled-back entry admitted suspended members while moderation was down](rolled-back-shard-admits-suspended.md)
- [A new key backup could not rebuild an unresolved case of an old message](rotated-backup-loses-case.md)
- [One round got both a signed commit and a signed abort](round-commits-and-aborts.md)
- [After a loss of mailbox control, a shard's later loss announced too little](second-loss-announces-too-little.md)
- [After the entry's rollback, six rounds were undecided](six-undecided-rounds.md)
- [No status showed that moderation had lost its keys](status-hides-lost-keys.md)
- [A stop of moderation revoked unused invites](stop-revokes-invites.md)
- [Members could not be suspended by ID after a loss of moderation's state](suspend-after-moderation-loss.md)
- [After the loss of every server, no status showed the lost opening keys](total-loss-hides-lost-keys.md)
- [`hush mod status` counted unreadable reports as answered](unreadable-reports-count-as-answered.md)
- [A backup did not derive the keys from after the loss of every server](unsealed-ratchet-after-total-loss.md)
- [A killed replica needed `node resume` if another voter was replaced meanwhile](crashed-voter-after-replacement.md)
- [Calls to a chunk store named no shard, and moderation's search could miss a moving chunk](chunk-calls-name-no-shard.md)
- [A chunk store waited forever for a removed replica](chunk-store-waits-for-removed-replica.md)
- [A draining shard announced no loss of chunks](draining-shard-announces-no-loss.md)
- [A replaced disk forked the chunk store if its bundle listed one replica](old-bundle-forks-chunk-store.md)
- [Replacing a mailbox shard's disks as documented lost every file](replaced-disks-lose-every-file.md)
- [A restore from during a handover erased the only copy of its chunks](restore-during-chunk-handover.md)
- [A shard's rollback did not announce the chunks that it had imported](rollback-omits-imported-chunks.md)
- [A restore from during the fourth release's handover lost files unannounced](restore-of-an-earlier-releases-handover.md)

## Partial failures, overload and resource limits of servers

- [An entry replica that started during a mailbox outage disconnected its members](restart-during-mailbox-outage.md)
- [Members never read again if the first round with fewer buckets aborted](aborted-round-bucket.md)
- [A backlog of moderation's answers went into one round](answer-backlog.md)
- [An overloaded entry admitted nothing](entry-collapse.md)
- [An entry replica that could not reach the mailbox tier stalled its members](entry-replica-without-mailbox.md)
- [One silent worker can cost over 0.8 s (open)](failover-limit.md)
- [An entry follower that could not connect to its leader stopped every round](follower-cannot-connect-to-leader.md)
- [A starting front refused members while one entry shard was down](front-waits-for-one-shard.md)
- [A full disk panicked a mailbox node](full-disk-panic.md)
- [A slow handshake extended a round's deadline](handshake-extends-deadline.md)
- [A hop's leader that could not reach moderation stopped the network](hop-leader-cannot-publish.md)
- [One entry replica's hung disk stopped all delivery](hung-entry-disk.md)
- [A restarted mailbox leader that could not reach the entry stopped the network](isolated-mailbox-leader.md)
- [Moderation's leader answered no report during its own partition](isolated-moderation-leader.md)
- [One worker that could not dial its control replicas stopped delivery](isolated-worker.md)
- [Refused joins could exclude other sources for days](join-limiter-debt.md)
- [A listed node could exhaust another's memory with large requests](large-requests.md)
- [A link that dropped only large responses was not detected](large-responses-dropped.md)
- [Slow links or starved nodes made rounds commit without submissions](late-rounds-admit-nothing.md)
- [A rounds leader excluded a shard that only it could not reach](leader-cut-from-shard.md)
- [The governor took a loss of throughput for a fixed delay](lost-throughput-as-fixed-delay.md)
- [Mailbox control had a data race at its start](mailbox-control-context-race.md)
- [No metric showed that members were throttled during a slow start](metric-hides-slow-start.md)
- [No round committed while most of a hop's workers were down](most-workers-down.md)
- [One link that dropped large packets stopped every round](mtu-black-hole.md)
- [An index of busy rounds exceeded the frame limit](oversized-index.md)
- [A chain without a record of a round mixed it again](released-round-mixed-again.md)
- [A clean restart with a dead peer stopped the network](roles-started-twice.md)
- [Full rounds refused the same members every time](same-members-refused.md)
- [Stopping a replica during an erasure could crash its node](stop-during-erasure.md)
- [The entry could open any number of roster streams](unbounded-roster-streams.md)
- [Three stalls had no isolated cause (no fault found)](unexplained-stalls.md)
- [An unreadable file restarted a node's roles without end](unreadable-file.md)
- [A shard that had started empty kept the least block cache](cache-sized-at-open.md)
- [Each expiry of chunks wrote a file for every six hours of the network's age](chunk-expiry-file-count.md)
- [An idle mailbox node's memory seemed to grow without end (no leak found)](idle-mailbox-memory.md)
- [`TestScripts/sites` sometimes had a gap of 3 to 11 s (reproduced only by a lack of CPU)](site-outage-gap.md)
- [After a reconnect storm, the entry refused messages for minutes](storm-refuses-messages.md)
- [One failed entry replica failed a read round for every member](lost-lane-fails-round.md)
- [After a mailbox leader's failure, texts were sometimes a round later](late-segment-misses-offer.md)
- [A node without a certificate for browsers logged nothing](certificate-failure-is-not-logged.md)
- [A crowd of requests was read as a flood](crowd-read-as-flood.md)
- [Two empty submissions crashed every mailbox control replica](empty-submissions-crash-mailbox-control.md)
- [A replica on a hung disk counted as ready](hung-disk-counts-as-ready.md)
- [Members who submit late delay every round (open)](late-members-delay-every-seal.md)
- [An outage delayed uploads, and spent their quota](outage-delays-and-charges-uploads.md)
- [One fetch request could exhaust a neighboring hop's memory](plan-exhausts-a-workers-memory.md)
- [Another operator's documents could fill a node's memory](retained-documents-had-no-size-limit.md)
- [A small round keeps its partition count (open)](small-round-keeps-its-partitions.md)
- [A partition between the entry's control leader and a shard stopped that shard's reads](partitioned-leader-delays-a-reader.md)
- [A full shard made a committed round partial](full-shard-splits-round.md)
- [An outage counted as overload](outage-counts-as-overload.md)
- [A new leader of the entry capped the reads](new-planner-caps-reads.md)
- [A late round was sealed before its submissions](late-round-is-sealed-early.md)
- [Members who sent late lowered everybody's slot allowance](late-members-lower-the-allowance.md)
- [A chunk on another shard needed a commit within 400 ms](chunk-on-another-shard-needs-a-commit.md)
- [A few members could stop a replica's uploads](repeated-permits-starve-uploads.md)
- [A few members can fill the buffer of early submissions](early-submissions-fill-the-buffer.md)
- [Upload fragments have no total bound](unbounded-upload-fragments.md)
- [Earlier rounds' replies delayed a slow worker's forward pass](replies-precede-the-forward-pass.md)
- [Slow workers lowered the partition count to half](stragglers-cost-a-site.md)

## Moderation's rules and server clocks

- [A moderator with an accented name could not be revoked](accented-moderator.md)
- [An altered export or proof was `verified`](altered-export.md)
- [A closure under a clock that was ahead answered later reports](closure-under-fast-clock.md)
- [One fast mailbox clock confirmed a future round](future-round.md)
- [An invite from clocks that were ahead lived that much longer](invite-under-fast-clock.md)
- [An invite from fast clocks lived longer if most hops were unreachable](invite-with-unconfirmed-clock.md)
- [The intake's round was too weak a reference for an invite's expiry](invite-without-reference-time.md)
- [A join could precede the correction of its invite's expiry](join-before-fallback-expiry.md)
- [A report after a warning was not counted](late-report-not-counted.md)
- [A clock that had been ahead suppressed warnings and revocations](list-version-as-time.md)
- [A moderator could be tied to nobody](moderator-tied-to-nobody.md)
- [Unread reports were erased after a long outage of moderation](reports-erased-after-outage.md)
- [Resharding counted each moved report twice](resharding-counts-reports-twice.md)
- [Resharding restarted a report's retention](resharding-extends-report-retention.md)
- [Five checks of senior rulings were wrong](senior-ruling-checks.md)
- [A proof verified with the answer to another report](spliced-proof.md)
- [A mailbox shard that was not started stopped "Reports answered until"](unstarted-shard-stops-intake-time.md)
- [A member who was away for 31 days never saw a warning](warning-expires-unseen.md)
- [A refused suspension still revoked the invite](refused-suspension-revokes-invite.md)
- [A suspension after a warning never reached the reporter, and kept an earlier reason](suspension-after-resolution.md)
- [An appeal lost its answer, or was shown with another ruling](appeal-shows-another-rulings-answer.md)
- [A case does not show its sender's pending appeal (open)](case-hides-a-pending-appeal.md)
- [A clock that was ahead lengthened a suspension, and blocked an invite](fast-clock-lengthens-a-suspension.md)
- [A new inviter inherited a revoked one's invites](inviter-inherits-by-name.md)
- [A junior's `hush mod queue` showed a case that it could not close](junior-queue-command.md)
- [A junior's next case was a routine one, ahead of a threat](junior-queue-rank.md)

## Tests and checkers

- [Five tests passed only by chance](tests-that-passed-by-chance.md)
- [The benchmark's checker excused a message that a rollback had lost](checker-excused-loss.md)
- [The model's oracle excused faults that a client could avoid](model-excuses-too-much.md)
- [The privacy analysis passed small leaks](privacy-threshold.md)
- [Five tests no longer failed for the faults that they were written for](weakened-tests.md)
- [The checker reported partial rounds under overload](partial-receipt-in-checker.md)
- [A click during the page's load was undone, and a test raced with the simulation](tests-that-raced.md)
- [The benchmark checked no edit, total, file or catch-up, and excused too much](benchmark-checked-too-little.md)
- [After an outage, the flood's verdicts measured the generator](flood-measured-its-own-queue.md)
- [A fuzz target failed by chance on a paired payload without a seed](paired-payload-without-seed.md)
- [The test of a suspended session failed under load](suspension-test-stale-tracker.md)
- [The retention soak's flood failed in the generator](soak-flood-failed.md)
