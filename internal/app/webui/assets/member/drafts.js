// Unsent text. The profile has one draft for each conversation, which all tabs share. A tab's sends, saves
// and loads run one at a time, so that each knows the stored text that it replaces.

import { renderPage } from '../shared/page.js';
import { CallError, coalesceCalls, isClientInPage, waitMilliseconds } from '../shared/rpc.js';
import { callMethod } from './api.js';
import { getDraft, hasUnsentWork, state } from './state.js';
import { recordPendingSendCount } from './unsaved_sends.js';
/** @import { Draft, PendingSend } from './state.js' */

/** Each save is a write to the disk. */
const saveIntervalMs = 250;
const retryDelayMs = 1000;
/** A send that is confirmed sooner is never shown as pending. */
const pendingDisplayDelayMs = 400;

/** Closing the tab needs a confirmation if no save has succeeded for this long after an edit. */
const saveTimeoutMs = 750;

const tabId = crypto.randomUUID();
let sendCount = 0;
/** @type {Set<string>} Conversation IDs. */
const unsavedIds = new Set();
/** The time of the first edit since unsavedIds was last empty, or of the last successful save. */
let saveProgressTime = 0;
/** @type {Record<string, string>} By conversation ID, the stored text from which this tab's draft derives. */
const storedTexts = {};
/** @type {Promise<unknown>} */
let previousTask = Promise.resolve();

/**
 * @template Result
 * @param {() => Promise<Result>} task
 */
function enqueueTask(task) {
  const result = previousTask.then(task);
  previousTask = Promise.allSettled([result]);
  return result;
}

/**
 * @param {unknown} error
 * @param {string} code
 */
function hasErrorCode(error, code) {
  return error instanceof CallError && error.code === code;
}

/** @param {string[]} texts */
function joinTexts(texts) {
  return texts.filter(Boolean).join('\n');
}

/** @param {string} conversationId */
function hasPendingSend(conversationId) {
  return state.pendingSends.some((pending) => pending.conversationId === conversationId);
}

/** @param {string} conversationId */
export function isDraftUnsaved(conversationId) {
  return unsavedIds.has(conversationId);
}

/** @param {string} conversation_id If another tab has edited its draft meanwhile, both texts are kept. */
async function saveDraft(conversation_id) {
  const draft = getDraft(conversation_id);
  const { text, replyTo } = draft;
  try {
    await callMethod('saveDraft', { conversation_id, text, reply_to: replyTo?.id, previous_text: storedTexts[conversation_id] ?? '' });
    storedTexts[conversation_id] = text;
    saveProgressTime = performance.now();
    if (draft.text === text && draft.replyTo === replyTo) unsavedIds.delete(conversation_id);
  } catch (error) {
    if (hasErrorCode(error, 'not_found')) unsavedIds.delete(conversation_id);
    if (!hasErrorCode(error, 'draft_changed')) throw error;
    const storedText = (await callMethod('listDrafts', {}))[conversation_id]?.text ?? '';
    storedTexts[conversation_id] = storedText;
    updateDraft(conversation_id, { text: joinTexts([storedText, draft.text]) });
    renderPage();
  }
}

function saveDraftsNow() {
  return enqueueTask(async () => {
    for (const id of [...unsavedIds]) {
      if (!hasPendingSend(id)) await saveDraft(id).catch(() => {}); // This tab still has the text, and warns before it closes.
    }
  });
}

export const saveDrafts = coalesceCalls(saveDraftsNow, saveIntervalMs);

/**
 * @param {string} conversationId
 * @param {Partial<Draft>} changes
 */
export function updateDraft(conversationId, changes) {
  Object.assign(getDraft(conversationId), changes);
  if (unsavedIds.size === 0) saveProgressTime = performance.now();
  unsavedIds.add(conversationId);
  void saveDrafts();
}

/** Replaces each draft that this tab has not changed with the stored one. */
export const loadDrafts = coalesceCalls(() => enqueueTask(async () => {
  const stored = await callMethod('listDrafts', {});
  const changedIds = Object.keys({ ...state.drafts, ...stored }).filter((id) => !unsavedIds.has(id) && !hasPendingSend(id));
  for (const id of changedIds) {
    const { text = '', replyTo } = stored[id] ?? {};
    storedTexts[id] = text;
    Object.assign(getDraft(id), { text, replyTo });
  }
  renderPage();
}), 0);

/**
 * Empties a draft, and resolves once the hush process has stored it as a message. After a refusal, it
 * returns to the draft with the later texts of its conversation, which therefore keep their order.
 * @param {string} conversationId
 */
export function submitDraft(conversationId) {
  /** @type {PendingSend} */
  const pending = { ...getDraft(conversationId), conversationId, number: ++sendCount };
  recordPendingSendCount(state.pendingSends.push(pending));
  updateDraft(conversationId, { text: '', replyTo: undefined });
  const timer = setTimeout(() => {
    pending.isDelayed = true;
    renderPage();
  }, pendingDisplayDelayMs);
  return enqueueTask(async () => {
    try {
      if (state.pendingSends.includes(pending)) await sendUntilAnswered(pending);
    } catch (error) {
      const draft = getDraft(conversationId);
      const returned = [...state.pendingSends.filter((other) => other.conversationId === conversationId), draft];
      state.pendingSends = state.pendingSends.filter((other) => !returned.includes(other));
      const replyTo = hasErrorCode(error, 'not_found') ? draft.replyTo : returned.find((other) => other.replyTo)?.replyTo;
      updateDraft(conversationId, { text: joinTexts(returned.map(({ text }) => text)), replyTo });
      throw error;
    } finally {
      clearTimeout(timer);
      state.pendingSends = state.pendingSends.filter((other) => other !== pending);
      recordPendingSendCount(state.pendingSends.length);
      void saveDrafts();
      renderPage();
    }
  });
}

/** @param {PendingSend} pending The process stores it once, however often it is sent. */
async function sendUntilAnswered({ conversationId: conversation_id, text, replyTo, number }) {
  const previous_text = storedTexts[conversation_id] ?? '';
  for (let hasUnansweredAttempt = false; ; hasUnansweredAttempt = true) {
    try {
      await callMethod('sendMessage', { conversation_id, text, reply_to: replyTo?.id, previous_text, tab_id: tabId, send_number: number });
      storedTexts[conversation_id] = '';
      if (!getDraft(conversation_id).text && !getDraft(conversation_id).replyTo) unsavedIds.delete(conversation_id);
      return;
    } catch (error) {
      // A restarted process refuses the token, and that says nothing about an earlier attempt.
      if (!hasErrorCode(error, 'disconnected') && !(hasUnansweredAttempt && hasErrorCode(error, 'unauthorized'))) throw error;
      await waitMilliseconds(retryDelayMs);
    }
  }
}

addEventListener('beforeunload', (event) => {
  void saveDraftsNow();
  const isSaveOverdue = unsavedIds.size > 0 && (state.disconnection || performance.now() - saveProgressTime > saveTimeoutMs);
  const stopsSending = isClientInPage && !state.disconnection && hasUnsentWork();
  if (isSaveOverdue || stopsSending || state.pendingSends.length > 0) event.preventDefault();
});
