// The form that edits and sends a conversation's draft.

import { getInputValue, renderIconButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { focusElement, renderPage, showToast } from '../shared/page.js';
import { h } from '../shared/vendor/preact.js';
import { submitDraft, updateDraft } from './drafts.js';
import { renderQuote } from './message.js';
import { isScrolledToNewest, mayHaveUnreadTimer } from './scroll.js';
import { findConversation, getDraft, state } from './state.js';
import { openConversation, watchNavigation } from './store.js';
import { strings } from './strings/index.js';

/** @param {string} conversationId */
export function renderComposer(conversationId) {
  /** @param {Event} event */
  const onSubmit = (event) => {
    event.preventDefault();
    void sendDraft(conversationId);
  };
  return h('form', { class: 'composer', onSubmit },
    renderDraftContext(conversationId),
    h('div', { class: 'composer-row' },
      renderTextInput(conversationId, onSubmit),
      h('button', { class: 'icon-button primary', 'aria-label': strings.send }, renderIcon('send'))));
}

/** @param {string} conversationId Renders what its draft holds besides text. */
function renderDraftContext(conversationId) {
  const { replyTo } = getDraft(conversationId);
  return replyTo && h('div', { class: 'row' },
    h('div', { class: 'quote grow' }, renderQuote(replyTo)),
    renderIconButton('close', strings.cancelReply, () => clearDraftContext(conversationId)));
}

/** @param {string} conversationId */
function clearDraftContext(conversationId) {
  updateDraft(conversationId, { replyTo: undefined });
  focusElement('#composer');
  renderPage();
}

/**
 * Typing changes the draft without a render.
 * @param {string} conversationId
 * @param {(event: Event) => void} onSubmit
 */
function renderTextInput(conversationId, onSubmit) {
  /** @param {KeyboardEvent} event */
  const onKeyDown = (event) => {
    if (event.isComposing) return;
    if (event.key === 'Escape') clearDraftContext(conversationId);
    if (event.key === 'Enter' && !event.shiftKey) onSubmit(event);
  };
  return h('textarea', {
    id: 'composer', rows: 1, dir: 'auto', autocomplete: 'off', spellcheck: false, 'aria-label': strings.writeMessage,
    placeholder: strings.writeMessage, value: getDraft(conversationId).text, onKeyDown,
    onInput: (event) => updateDraft(conversationId, { text: getInputValue(event) }),
  });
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
  if (hasNavigated() || state.chat?.id !== conversationId || isScrolledToNewest()) return;
  // Showing the newest message would mark all earlier ones as read, and start their timers.
  if (findConversation(conversationId)?.unread_count && mayHaveUnreadTimer()) showToast(strings.sentBelowUnread);
  else await openConversation(conversationId, '');
}
