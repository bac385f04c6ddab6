// The methods of package memberapi. Package client documents the fields.

import { postJSON } from '../shared/rpc.js';

/** @typedef {{language: string, theme: string, is_muted: boolean, needs_backup?: boolean, lock_seconds?: number}} Preferences */
/** @typedef {{phase: 'new' | 'moved' | 'locked' | 'screen_locked' | 'open', home: string, preferences: Preferences}} Session */
/**
 * @typedef {'text' | 'display_name' | 'group_name' | 'contact_request' | 'group_description' | 'poll' | 'edit' | 'deletion' |
 *   'reaction' | 'vote' | 'pinned_text'} MessageKind
 */
/** @typedef {'threat' | 'harassment' | 'spam' | 'other'} Category */
/**
 * @typedef {{
 *   state: 'connecting' | 'online' | 'offline' | 'suspended', is_catching_up: boolean, pending_index_rounds: number,
 *   unsent_text_count?: number, unsent_control_count?: number, lock_seconds?: number, outbox_size: number,
 *   completed_read_count: number, pending_read_count: number, is_background: boolean, is_boosted: boolean, is_overloaded: boolean,
 *   data_usage: string, is_budget_spent: boolean, is_storage_full: boolean, is_stalled: boolean, is_suspended: boolean, suspension?: Sanction,
 *   is_recovering_reports?: boolean,
 * }} Status
 */
/**
 * @typedef {{
 *   id: string, conversation_id: string, kind: MessageKind, direction: 'in' | 'out', state: 'queued' | 'saved' | 'retrying' | 'delivered' | 'failed' | 'cancelled' | 'held',
 *   sender: string, sender_name: string, text: string, time: string, reply_to?: string, quoted?: Message, is_unread?: boolean, timer_seconds?: number,
 *   is_cancelling?: boolean, is_from_other_copy?: boolean, is_after_removal?: boolean, is_late?: boolean, reportable_until?: string,
 *   round?: number, attachment?: Attachment, edit_id?: string, is_deleted?: boolean, removed_by?: Participant, mentions_me?: boolean,
 *   reactions?: {emoji: string, count: number, is_own?: boolean}[], poll?: Poll, lacks_responses?: boolean, lacks_actions?: boolean,
 *   unsent_action?: UnsentAction, has_unread_edit?: boolean,
 * }} Message
 */
/** @typedef {{id: string, kind: MessageKind, state: Message['state']}} UnsentAction */
/** @typedef {{options: {text: string, vote_count: number}[], own_vote?: number}} Poll */
/**
 * @typedef {Pick<Message, 'id' | 'sender' | 'sender_name' | 'direction' | 'time'> &
 *   {emoji?: string, option?: number, is_replaced?: boolean}} MessageResponse
 */
/**
 * @typedef {{
 *   message_id: string, state: 'shown' | 'waiting' | 'unavailable', is_in_history?: boolean, is_unshared?: boolean, message?: Message,
 * }} Pin
 */
/**
 * @typedef {{
 *   kind: 'photo' | 'voice' | 'file', name: string, media_type: string, size: number, width?: number, height?: number,
 *   placeholder?: string, duration_ms?: number, has_preview?: boolean, transferred_size?: number, seconds_left?: number,
 *   state: 'uploading' | 'available' | 'downloading' | 'complete' | 'unavailable' | 'invalid',
 *   problem?: 'quota' | 'storage_full' | 'unavailable' | 'slow_link' | 'background' | 'download_budget', retry_at?: string,
 * }} Attachment
 */
/**
 * @typedef {{
 *   id: string, route_key: string, is_group: boolean, state: 'pending' | 'requested' | 'active' | 'left' | 'removed' | 'returned', name: string, display_name: string,
 *   unread_count: number, updated_at: string, is_pinned: boolean, can_send: boolean, last_message?: Message, first_unread_id?: string, failed_count?: number, held_count?: number,
 *   is_behind?: boolean, member?: string, is_blocked?: boolean, is_verified?: boolean, own_timer_seconds?: number, peer_timer_seconds?: number, timer_change?: 'in' | 'out',
 *   member_count?: number, is_admin?: boolean, is_announcement_only?: boolean, pending_change_count?: number, may_be_stale?: boolean, is_name_unshared?: boolean,
 *   has_accepted_offer?: boolean,
 *   backlog_end_round?: number, is_muted?: boolean, unread_mention_count?: number, timer_seconds?: number, has_unread_edit?: boolean,
 * }} Conversation
 */
/** @typedef {{id: string, conversation_id: string, is_group: boolean, member: string, name: string, note: string, time: string, earlier?: Message[], was_removed?: boolean, is_deleted?: boolean}} Request */
/** @typedef {{id: string, kind: GroupNoticeKind | 'missed_messages' | 'request_unproven' | 'settings_expired' | 'group_not_restored' | 'texts_returned' | 'rollback' | 'undecryptable' | 'awaiting_resend' | 'restored' | 'outdated' | 'other_copy' | 'warning', conversation_id?: string, time: string, warning?: Sanction}} Notice */
/** @typedef {{reason?: 'threat' | 'harassment' | 'spam', contact?: string, ends_at?: string}} Sanction */
/**
 * @typedef {{
 *   state: 'none' | 'pending' | 'upheld' | 'reinstated', can_submit: boolean, text?: string, answer?: string, submitted_at?: string,
 *   decided_at?: string,
 * }} Appeal
 */
/** @typedef {{group_id?: string, label?: string, is_single_use: boolean, is_shared?: boolean, admission_limit?: number}} LinkOptions */
/**
 * @typedef {LinkOptions & {
 *   id: string, code: string, created_at: string, request_count: number, admitted_count?: number, member?: string, member_name?: string,
 *   is_paused?: boolean,
 * }} Link
 */
/**
 * @typedef {{
 *   sender: string, kind: MessageKind, name?: string, text: string, time: string, reportable_until: string,
 *   attachment_kind?: Attachment['kind'], file_name?: string, file_size?: number,
 * }} ReportPreview
 */
/**
 * @typedef {{
 *   id: string, message_id?: string, category: Category, state: 'queued' | 'submitted' | 'verified' | 'overdue' | 'resolved' | 'rejected' | 'expired',
 *   verdict: string, resolution?: 'dismissed' | 'warned' | 'suspended', created_at: string, due_at?: string, preview?: ReportPreview,
 *   copy_state?: 'missing' | 'waiting' | 'downloading' | 'uploading' | 'uploaded', is_copy_preview_only?: boolean,
 *   can_download_copy?: boolean,
 * }} Report
 */
/** @typedef {{member: string, display_name: string, is_admin: boolean, is_self: boolean, is_blocked: boolean, is_unauthenticated?: boolean}} GroupMember */
/** @typedef {'removed' | 'change_failed' | 'request_returned' | 'resynchronized' | 'group_diverged' |
 *   'removal_delayed' | 'group_without_admin' | 'group_unconfirmed'} GroupNoticeKind */
/**
 * @typedef {{
 *   kind: 'add' | 'remove' | 'set_admin' | 'set_announcement_only' | 'set_timer' | 'rename' | 'leave' | 'set_description' | 'pin' |
 *     'set_link', is_enabled?: boolean,
 *   state: 'pending' | 'applied' | 'failed',
 *   cause?: 'not_admin' | 'only_admin' | 'not_member' | 'group_full' | 'suspended' | 'restored' | 'withdrawn' | 'too_many_pins' | 'too_many_links' |
 *     'declined' | 'removed',
 * }} GroupChange
 */
/** @typedef {{member: string, name: string, is_self?: boolean, is_unauthenticated?: boolean}} Participant */
/**
 * @typedef {{
 *   kind: 'renamed' | 'group_renamed' | 'added' | 'key_replaced' | 'removed' | 'left' | 'promoted' | 'demoted' | 'restricted' | 'unrestricted' |
 *     'request_withdrawn' | 'description_changed' | 'pinned' | 'unpinned' |
 *     'withheld' | 'collapsed' | 'posts_missed' | 'request_returned' | 'resynchronized' | 'change_failed' | 'requested' | 'timer_agreed' | 'timer_ended',
 *   before_id?: string, actor?: Participant, subject?: Participant, text?: string, message_id?: string, timer_seconds?: number, change?: GroupChange,
 * }} HistoryEvent
 */
/**
 * @typedef {{
 *   profile: {member: string, name: string, restored_from?: string, is_moved?: boolean},
 *   conversations: Conversation[], requests: Request[], request_count: number,
 *   notices: Notice[], links: Link[], reports: Report[], blocked: string[],
 * }} Overview
 */
/** @typedef {'requests' | 'notices' | 'links' | 'reports'} OverviewList */
/** @typedef {Partial<Overview> & {conversation_ids: string[], conversations: Conversation[]}} OverviewUpdate */
/** @typedef {{kind: 'awaiting_resend' | 'lost' | 'late_welcome' | 'restored', start: string, end: string}} Gap */
/**
 * @typedef {{
 *   messages: Message[], events: HistoryEvent[], gaps: Gap[], has_earlier: boolean, has_later: boolean,
 *   pins?: {description?: Pin, posts?: Pin[]},
 * }} History
 */
/** @typedef {{messages: Message[], page_index: number, first_index: number, total_count: number}} SearchResults */
/** @typedef {{safety_number?: string, members?: GroupMember[], changes?: GroupChange[], names: Message[]}} Details */
/** @typedef {{kind: string, conversation_id?: string, message?: Message, report?: Report, status?: Status}} ClientEvent */
/** @typedef {{events?: ClientEvent[], has_draft_change?: boolean, has_profile_change?: boolean, is_locked?: boolean}} EventBatch */

/** @typedef {{id: string}} ById */
/** @typedef {{conversation_id: string}} InConversation */
/** @typedef {{is_enabled: boolean}} Toggle */

/**
 * The parameters and the result of each method.
 * @typedef {{
 *   getSession: [{}, Session],
 *   setPreferences: [Preferences, null],
 *   join: [{invite_code: string, name: string, passphrase: string}, string],
 *   unlock: [{passphrase: string}, null],
 *   changePassphrase: [{passphrase: string, new_passphrase: string}, null],
 *   moveProfile: [{passphrase: string}, null],
 *   eraseProfile: [{phase?: Session['phase']}, null],
 *   recordActivity: [{}, null],
 *   lockScreen: [{}, null],
 *   confirmRestore: [{}, null],
 *   getOverview: [{is_partial: boolean, lists: OverviewList[], conversation_ids: string[]}, OverviewUpdate],
 *   setDisplayName: [{name: string}, null],
 *   dismissNotice: [ById, null],
 *   setBlocked: [Toggle & {member: string}, null],
 *   setDataUsage: [{ data_usage: string }, null],
 *   boost: [{}, null],
 *   createLink: [LinkOptions, Link],
 *   revokeLink: [ById, null],
 *   buildJoinLink: [{link: string, invite_code: string, app_url: string}, string],
 *   findLinkOwner: [{link: string}, string],
 *   findLinkGroup: [{link: string}, string],
 *   encodeQRCode: [{link: string}, {size: number, path: string}],
 *   sendRequest: [{link: string, name: string, text: string}, Conversation],
 *   acceptRequest: [ById, Conversation],
 *   acceptRequests: [{message_ids: string[]}, null],
 *   declineRequest: [ById, null],
 *   requestGroupContact: [InConversation & {member: string, text: string}, Link],
 *   listDismissedRequests: [{}, Message[]],
 *   getHistory: [InConversation & {anchor_ids: string[], screen_row_count: number}, History],
 *   searchMessages: [{text: string, page_index: number}, SearchResults],
 *   saveDraft: [InConversation & {text: string, reply_to?: string, previous_text: string}, null],
 *   listDrafts: [{}, Record<string, import('./state.js').Draft>],
 *   findMessages: [{message_ids: string[]}, Record<string, Message>],
 *   findDeletedMessages: [{message_ids: string[]}, string[]],
 *   sendMessage: [InConversation & {text: string, reply_to?: string, previous_text: string, tab_id: string, send_number: number}, string],
 *   retryMessage: [ById, Message],
 *   cancelMessage: [ById, Message],
 *   deleteMessage: [ById, null],
 *   expandMessage: [ById, Message],
 *   forwardMessage: [InConversation & ById & {edit_id?: string, photo_preview?: string, placeholder?: string}, Message],
 *   requestFile: [ById, null],
 *   setOpenConversation: [InConversation, null],
 *   markRead: [InConversation & ById & {shown: Pick<Message, 'id' | 'edit_id'>[]}, null],
 *   editMessage: [ById & {text: string}, Message],
 *   deleteForEveryone: [ById, Message],
 *   listMessageVersions: [ById, Message[]],
 *   react: [ById & {text: string}, Message],
 *   createPoll: [InConversation & {text: string, options: string[]}, Message],
 *   vote: [ById & {option: number}, Message],
 *   listResponses: [ById, MessageResponse[]],
 *   getDetails: [InConversation, Details],
 *   listKnownNames: [InConversation, [member: string, name: string][]],
 *   setLocalName: [InConversation & {name: string}, null],
 *   setPinned: [InConversation & Toggle, null],
 *   setMuted: [InConversation & Toggle, null],
 *   setVerified: [InConversation & Toggle, null],
 *   setTimer: [InConversation & {seconds: number}, null],
 *   deleteConversation: [InConversation, null],
 *   createGroup: [{name: string}, Conversation],
 *   renameGroup: [InConversation & {name: string}, null],
 *   setGroupDescription: [InConversation & {text: string}, null],
 *   pinMessage: [InConversation & ById, null],
 *   unpinMessage: [InConversation & ById, null],
 *   setGroupTimer: [InConversation & {seconds: number}, null],
 *   listGroupMembers: [InConversation, GroupMember[]],
 *   withdrawRequest: [InConversation, null],
 *   leaveGroup: [InConversation, null],
 *   confirmGroupVersion: [InConversation, null],
 *   removeGroupMember: [InConversation & {member: string}, null],
 *   setGroupAdmin: [InConversation & Toggle & {member: string}, null],
 *   setAnnouncementOnly: [InConversation & Toggle, null],
 *   previewReport: [ById, {preview: ReportPreview, name: string, text: string, evidence: string, attachment?: Attachment}],
 *   submitReport: [ById & {category: string, evidence?: string, preview?: ReportPreview}, Report],
 *   uploadReportCopy: [ById, Report],
 *   refreshReports: [{}, {is_complete: boolean}],
 *   getReportProof: [ById, object],
 *   getAppeal: [{}, Appeal],
 *   submitAppeal: [{text: string}, Appeal],
 * }} Methods
 */

/** @typedef {<Name extends keyof Methods>(method: Name, parameters: Methods[Name][0]) => Promise<Methods[Name][1]>} Caller */

export const callMethod = /** @type {Caller} */ (postJSON);

/** The attributes of a name's input. 85 UTF-16 code units never exceed client.MaxNameSize. */
export const nameAttributes = { name: 'name', maxLength: 85, pattern: '.*\\S.*' };
