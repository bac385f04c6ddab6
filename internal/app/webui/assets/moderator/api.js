// The methods of package modapi. proto/hush/v1/console.proto documents the fields.

import { postJSON, postRequest } from '../shared/rpc.js';

/** @typedef {string} Uint64 In decimal. */
/** @typedef {string} Bytes In base64. */
/** @typedef {{size: number, token?: Bytes}} Page */
/** @typedef {{next_page_token: Bytes}} Paged */
/** @typedef {{name: string, member: string, senior: boolean, invite_quota: Uint64}} Moderator */
/**
 * @typedef {{
 *   moderator: Moderator, now_unix_ms: Uint64, intake_unix_ms: Uint64, contact: string, lacks_witness: boolean, claim: Claim | null,
 *   escalated_count: Uint64, open_count: Uint64, closed_count: Uint64, overdue_count: Uint64, member_count: Uint64, appeal_count: Uint64,
 *   remaining_quota: Uint64,
 * }} Summary
 */
/** @typedef {{type: number, size: number, digest: Bytes}} ReportedRendition */
/**
 * @typedef {{
 *   file: ReportedRendition, preview: ReportedRendition | null, width: number, height: number, placeholder: Bytes, duration_ms: number,
 * }} ReportedAttachment
 */
/**
 * @typedef {{
 *   sender: string, kind: number, name: Bytes, text: Bytes, round: Uint64, sent_unix_ms: Uint64, attachment: ReportedAttachment | null,
 * }} ReportedMessage
 */
/**
 * checked_type is the MIME type under which data is safe to display, or ''.
 * @typedef {{data: Bytes | null, checked_type: string, wrong_copy_count: number, is_shard_unavailable: boolean}} CaseFile
 */
/**
 * @typedef {{
 *   id: string, message: ReportedMessage, state: 'CASE_STATE_ESCALATED' | 'CASE_STATE_OPEN' | 'CASE_STATE_CLOSED',
 *   category: number, resolution: number, report_count: Uint64, reported_unix_ms: Uint64, due_unix_ms: Uint64,
 *   priority: number, reopen_count: number, previous_resolution: number,
 * }} Case
 */
/** @typedef {Pick<Case, 'id' | 'state' | 'category' | 'priority' | 'reopen_count'>} ExpectedCase */
/** @typedef {{suspended: boolean, changed_unix_ms: Uint64, warned_unix_ms: Uint64, ends_unix_ms: Uint64} | null} Standing */
/** @typedef {{franking_key: Bytes, root: Bytes, signature: Bytes}} Commitment */
/**
 * @typedef {{
 *   first_case: Case, first_open_case: Case | null, highest_category: number, unresolved_count: Uint64, standing: Standing,
 *   claim: Claim | null,
 * }} SenderGroup
 */
/**
 * @typedef {{
 *   sequence: Uint64, unix_ms: Uint64, moderator: string, action: string, target: string, member: string, note: string, reason: number,
 *   duration_seconds: number, appeal_answer: string,
 * }} AuditEntry
 */
/**
 * @typedef {{
 *   case: Case, commitments: Commitment[], standing: Standing, history: AuditEntry[], invite: Invite | null, senior_ruling: boolean,
 *   claim: Claim | null, context: Case[],
 * }} CaseDetail
 */
/**
 * @typedef {{
 *   member: string, standing: Standing, suspension: AuditEntry | null, invite: Invite | null, senior_ruling: boolean,
 *   appeal: {text: string, submitted_unix_ms: Uint64} | null,
 * }} SuspendedMember
 */
/** @typedef {{category?: number, min_age_seconds?: number, max_age_seconds?: number}} CaseFilter */
/** @typedef {{sender?: string, state?: string, overdue?: boolean, query?: string, filter?: CaseFilter}} CaseQuery */
/** @typedef {{case_id: string, sender: string, moderator: string, expires_unix_ms: Uint64}} Claim */
/** @typedef {{start_unix_ms: Uint64, counts: Uint64[]}} IntakeInterval */
/** @typedef {{verdict: number, message: ReportedMessage | null, commitments: Commitment[]}} Verification */
/**
 * @typedef {{
 *   id: string, label: string, creator: string, use_limit: Uint64, use_count: Uint64,
 *   created_unix_ms: Uint64, expires_unix_ms: Uint64, revoked: boolean, daily_limit: number,
 * }} Invite
 */

/**
 * The parameters and the result of each method.
 * @typedef {{
 *   getSummary: [{}, Summary],
 *   listQueue: [Page & {filter: CaseFilter}, Paged & {groups: SenderGroup[]}],
 *   claimCase: [{filter: CaseFilter, skipped_case_ids: string[]}, Claim],
 *   renewClaim: [{id: string}, Claim],
 *   releaseClaim: [{}, {}],
 *   listCases: [CaseQuery & {page: Page}, Paged & {cases: Case[]}],
 *   getCase: [{id: string}, CaseDetail],
 *   getCaseFile: [{id: string, is_preview: boolean}, CaseFile],
 *   takeAction: [{action: string, case_ids?: string[], expected_cases?: ExpectedCase[], member?: string,
 *     amended_case_id?: string, revoked_invite_id?: string, expected_standing?: Partial<Standing>, note: string, reason: number,
 *     duration_seconds?: number, appeal_answer?: string}, {}],
 *   listSuspended: [{page: Page, member_prefix?: string}, Paged & {members: SuspendedMember[]}],
 *   listAppeals: [Page, Paged & {members: SuspendedMember[]}],
 *   listAudit: [Page, Paged & {entries: AuditEntry[]}],
 *   getIntakeChart: [{interval_minutes: number, interval_count: number}, {intervals: IntakeInterval[]}],
 *   createInvite: [{label: string, use_limit: number, lifetime_seconds: number}, {code: string, invite: Invite}],
 *   limitInvite: [{id: string, daily_limit: number, use_limit: number}, {}],
 *   buildFlyerLink: [{invite: string, group_link: string, app_url: string}, {link: string, qr_code: {size: number, path: string}}],
 *   revokeInvite: [{id: string}, {}],
 *   listInvites: [Page & {query?: string, active: boolean}, Paged & {invites: Invite[]}],
 *   addModerator: [Moderator, {credential: string}],
 *   revokeModerator: [{name: string}, {}],
 *   setContact: [{text: string}, {}],
 *   listModerators: [{}, {moderators: Moderator[]}],
 * }} Methods
 */

/** @typedef {<Name extends keyof Methods>(method: Name, parameters: Methods[Name][0]) => Promise<Methods[Name][1]>} Caller */

export const callMethod = /** @type {Caller} */ (postJSON);

/**
 * @param {Blob} file An exported report, or a reporter's proof.
 * @returns {Promise<Verification>}
 */
export async function verifyFile(file) {
  return (await postRequest('verifyFile', file)).json();
}
