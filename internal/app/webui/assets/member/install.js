// Installing the web app on the home screen, and updating it.

import { renderButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { renderPage, showToast } from '../shared/page.js';
import { applyUpdate, checkForUpdate, platform } from '../shared/platform.js';
import { isClientInPage } from '../shared/rpc.js';
import { h } from '../shared/vendor/preact.js';
import { getOpenedLink } from './opened_link.js';
import { strings } from './strings/index.js';

/** @type {(Event & {prompt: () => Promise<unknown>}) | null} Only Chromium offers one. */
let installPrompt = null;
let isGuideSkipped = false;

addEventListener('beforeinstallprompt', (event) => {
  event.preventDefault();
  installPrompt = /** @type {typeof installPrompt} */ (event);
  renderPage();
});

/** On iOS, an installed app shares no storage with the browser, and the browser deletes that of a site after a week without a visit. */
export function needsInstallGuide() {
  return isClientInPage && !isGuideSkipped && Reflect.get(navigator, 'standalone') === false && navigator.maxTouchPoints > 0;
}

/** The installed app starts without the link, so the clipboard carries it there. */
export function renderInstallGuide() {
  const link = getOpenedLink();
  const copyLink = () => navigator.clipboard.writeText(link).then(() => showToast(strings.invitationCopied));
  const skipGuide = () => {
    isGuideSkipped = true;
    renderPage();
  };
  return [
    h('h1', { tabIndex: -1 }, strings.installTitle),
    h('p', {}, strings.installReason),
    h('ol', { class: 'steps' },
      link && h('li', {}, renderButton(strings.copyInvitation, copyLink, { class: 'button primary' })),
      h('li', {}, h('span', {}, strings.installShareStep, ' ', renderIcon('share'))),
      h('li', {}, h('span', {}, strings.installAddStep)),
      h('li', {}, h('span', {}, link ? strings.installPasteStep : strings.installOpenStep))),
    renderButton(strings.skipInstall, skipGuide, { class: 'link-button' }),
  ];
}

export function renderInstallButton() {
  const promptInstall = async () => {
    await installPrompt?.prompt();
    installPrompt = null; // A prompt works once.
    renderPage();
  };
  return installPrompt && renderButton(strings.installApp, promptInstall);
}

export function renderUpdateButton() {
  const checkUpdate = async () => showToast(await checkForUpdate() ? strings.updateChecked : strings.updateUnreachable);
  return platform.isUpdateReady
    ? renderButton(strings.applyUpdate, applyUpdate, { class: 'button small' })
    : renderButton(strings.checkUpdate, checkUpdate, { class: 'button small slow' });
}
