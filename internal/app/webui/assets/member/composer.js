// The form that edits and sends a conversation's draft.

import { getInputValue, renderIconButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { focusElement, renderPage, showToast } from '../shared/page.js';
import { h } from '../shared/vendor/preact.js';
import { submitDraft, updateDraft } from './drafts.js';
import { canAttach, listPickerActions, renderFilePickers } from './file_sending.js';
import { MentionList, acceptSuggestion } from './mentions.js';
import { renderQuote } from './message_summary.js';
import { openPollDialog } from './polls.js';
import { canRecord, openRecorder } from './recorder.js';
import { isScrolledToNewest, mayHaveUnreadTimer } from './scroll.js';
import { findShownMessage } from './shown_messages.js';
import { findConversation, getDraft, state } from './state.js';
import { openConversation, watchNavigation } from './store.js';
import { strings } from './strings/index.js';
import { openMenu, touchQuery } from './touch.js';

/** @param {string} conversationId */
export function renderComposer(conversationId) {
  /** @param {Event} event */
  const onSubmit = (event) => {
    event.preventDefault();
    void sendDraft(conversationId);
  };
  const isAttachable = canAttach(conversationId), isGroup = findConversation(conversationId)?.is_group;
  const openAttachMenu = () => openMenu(strings.attach, () => listPickerActions(touchQuery.matches).concat(
    isGroup ? { name: 'poll', icon: 'chart', label: strings.createPoll, run: () => openPollDialog(conversationId) } : []));
  return h('form', { class: 'composer', onSubmit },
    isGroup && h(MentionList, { groupId: conversationId }),
    renderDraftContext(conversationId),
    h('div', { class: 'composer-row' },
      isAttachable && renderIconButton('plus', strings.attach, openAttachMenu),
      renderTextInput(conversationId, onSubmit),
      isAttachable && canRecord() &&
        renderIconButton('microphone', strings.recordVoice, () => openRecorder(conversationId), { class: 'icon-button record' }),
      // If the button took the focus, the keyboard would close after each message.
      h('button', { class: 'icon-button primary', 'aria-label': strings.send, onMouseDown: (event) => event.preventDefault() },
        renderIcon('send'))),
    isAttachable && renderFilePickers(conversationId));
}

/** @param {string} conversationId Renders what its draft holds besides text. */
function renderDraftContext(conversationId) {
  const { replyTo } = getDraft(conversationId);
  return replyTo && h('div', { class: 'row' },
    h('div', { class: 'quote grow' }, renderQuote(findShownMessage(replyTo.id) ?? replyTo)),
    renderIconButton('close', strings.cancelReply, () => clearDraftContext(conversationId)));
}

/** @param {string} conversationId */
function clearDraftContext(conversationId) {
  updateDraft(conversationId, { replyTo: undefined });
  focusElement('#composer');
  renderPage();
}

/**
 * Typing changes the draft without a render. An on-screen keyboard has no Shift+Enter, so its Enter starts a line.
 * @param {string} conversationId
 * @param {(event: Event) => void} onSubmit
 */
function renderTextInput(conversationId, onSubmit) {
  /** @param {KeyboardEvent} event */
  const onKeyDown = (event) => {
    if (event.isComposing) return;
    if (event.key === 'Escape') clearDraftContext(conversationId);
    if (['Tab', 'Enter'].includes(event.key) && !event.shiftKey && acceptSuggestion()) event.preventDefault();
    else if (event.key === 'Enter' && !event.shiftKey && !touchQuery.matches) onSubmit(event);
  };
  return h('textarea', {
    id: 'composer', rows: 1, dir: 'auto', autocomplete: 'off', spellcheck: false, 'aria-label': strings.writeMessage,
    placeholder: strings.writeMessage, value: getDraft(conversationId).text, onKeyDown,
    ref: (input) => fitHeight(input), // A new function runs after each render.
    onInput: (event) => {
      updateDraft(conversationId, { text: getInputValue(event) });
      fitHeight(event.currentTarget);
    },
  });
}

/** @param {HTMLTextAreaElement | null} input */
function fitHeight(input) {
  if (!input || CSS.supports('field-sizing', 'content')) return;
  input.style.height = 'auto';
  input.style.height = `${input.scrollHeight + input.offsetHeight - input.clientHeight}px`;
}

/** @param {string} conversationId */
async function sendDraft(conversationId) {
  focusElement('#composer');
  if (!getDraft(conversationId).text.trim()) return;
  const hasNavigated = watchNavigation();
  const submission = submitDraft(conversationId);
  if (state.chat) state.chat.firstUnreadId = undefined;
  renderPage();
  await submission;
  if (!hasNavigated()) await showSentMessage(conversationId);
}

/** @param {string} conversationId */
export async function showSentMessage(conversationId) {
  if (state.chat?.id !== conversationId || isScrolledToNewest()) return;
  // Showing the newest message would mark all earlier ones as read, and start their timers.
  if (findConversation(conversationId)?.unread_count && mayHaveUnreadTimer()) showToast(strings.sentBelowUnread);
  else await openConversation(conversationId, '');
}
