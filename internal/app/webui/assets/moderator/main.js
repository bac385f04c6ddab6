// The entry point of the moderator console.

import { renderBadge, renderBanner, renderBrand, renderButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { renderPage, startPage } from '../shared/page.js';
import { h } from '../shared/vendor/preact.js';
import { moderatorsView } from './access.js';
import { appealsView } from './appeals.js';
import { auditView } from './audit.js';
import { renewClaim } from './claims.js';
import { intakeView } from './intake.js';
import { invitesView } from './invites.js';
import { formatCount, formatTimeDistance } from './labels.js';
import { casesView, openFilteredCases, queueView } from './lists.js';
import { handleShortcut, renderShortcutsButton } from './shortcuts.js';
import { getCurrentTime, getView, isInviter, listViews, openView, pollState, state } from './store.js';
import { suspendedView } from './suspended.js';
import { verifyView } from './verify.js';
/** @import { CallError } from '../shared/rpc.js' */
/** @import { Summary } from './api.js' */

const pollIntervalMs = 3000;
const intakeLagAlertMs = 5 * 60_000;

function renderContent() {
  const { summary, failure } = state;
  const view = getView();
  const views = listViews();
  document.title = Number(summary?.overdue_count) > 0 ? `(${summary?.overdue_count} overdue) Hush moderation` : 'Hush moderation';
  return h('div', { class: 'console' },
    h('header', {},
      renderBrand('Hush moderation'),
      h('nav', { 'aria-label': 'Console' },
        views.map((item) => renderButton([renderIcon(item.icon), item.title, renderWaitingCount(item.countWaiting?.())],
          () => openView({ viewTitle: item.title }), { class: 'row', 'aria-current': item === view || undefined }))),
      summary && !isInviter() && renderShortcutsButton(),
      summary && h('small', {}, 'Signed in as ', h('strong', {}, summary.moderator.name))),
    view && h('main', { key: state.visitCount, class: 'stack' },
      h('div', { class: 'row wrap title-row' }, h('h1', { class: 'grow', tabIndex: -1 }, view.title), summary && view.renderControls?.()),
      h('div', { class: 'alerts stack compact', role: 'alert' }, failure && renderBanner('danger', failure),
        summary && renderAlerts(summary)),
      summary && view.renderContent()));
}

/** @param {number | undefined} count */
function renderWaitingCount(count) {
  return count ? renderBadge(String(count), 'warning') : null;
}

/** @param {Summary} summary */
function renderAlerts({ overdue_count, intake_unix_ms, lacks_witness }) {
  return [
    Number(overdue_count) > 0 &&
      renderBanner('danger', `${formatCount(overdue_count, 'overdue case')}. Reporters can prove that a due date was missed.`,
      renderButton('Show', () => openFilteredCases('Overdue'), { class: 'button small' })),
    Number(intake_unix_ms) > 0 && getCurrentTime() - Number(intake_unix_ms) > intakeLagAlertMs &&
      renderBanner('warning', `Report intake is ${formatTimeDistance(intake_unix_ms)} behind. Tell the operator.`),
    lacks_witness && renderBanner('warning',
      'Recent sanctions are not confirmed, because moderation cannot reach the network. Tell the operator.'),
  ];
}

/** @param {CallError} error Moderation writes its refusals for the moderator. */
function describeError({ message }) {
  return `${message.charAt(0).toUpperCase()}${message.slice(1)}.`;
}

state.views = [queueView, casesView, suspendedView, appealsView, intakeView, auditView, invitesView, verifyView, moderatorsView];
startPage({ renderContent, describeError });
renderPage();
void pollState();
setInterval(() => pollState().then(renewClaim), pollIntervalMs);
addEventListener('keydown', handleShortcut);
