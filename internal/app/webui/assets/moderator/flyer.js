// A printable flyer with one link, which joins the network and can also ask to join a group.

import { openFormDialog, renderButton, renderField } from '../shared/controls.js';
import { openDialog } from '../shared/page.js';
import { renderQRCode } from '../shared/qr_code.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';

/** The web app's address is the same for each flyer. */
let appURL = '';

/**
 * @param {string} code An invite code.
 * @param {import('./api.js').Invite} invite
 */
export async function createFlyer(code, { expires_unix_ms: expiresUnixMs, use_limit: useLimit }) {
  const flyer = await openFormDialog('Flyer', {
    submitLabel: 'Show flyer',
    onSubmit: async (values) => {
      appURL = values.getText('app').trim();
      const link = await callMethod('buildFlyerLink', { invite: code, group_link: values.getText('group'), app_url: appURL });
      return { ...link, title: values.getText('title') };
    },
  },
  h('p', {}, `All copies together admit ${useLimit} ${Number(useLimit) === 1 ? 'person' : 'people'}. For more, make a new invite.`),
  renderField('Heading', { name: 'title', required: true, autofocus: true, maxLength: 80 },
    'Whoever passes by reads it, the landlord included.'),
  renderField('Address of the web app', { name: 'app', defaultValue: appURL }, 'Without it, only Hush’s own scanner opens the code.'),
  renderField('Group link (optional)', { name: 'group', rows: 2 },
    'A newcomer then also asks to join that group. It stays on this computer.'));
  if (!flyer) return;
  const formatExpiry = (/** @type {string} */ locale) => new Date(Number(expiresUnixMs)).toLocaleDateString(locale, { dateStyle: 'long' });
  await openDialog('Flyer', () => [
    h('div', { class: 'flyer' },
      h('h3', {}, renderText(flyer.title)),
      renderQRCode(flyer.qr_code, 'QR code of the link'),
      h('p', {}, appURL ? 'Point your phone’s camera at this code to join.' : 'Open Hush and scan this code to join.',
        h('small', {}, `You need no phone number. It expires on ${formatExpiry('en')}.`)),
      h('p', { lang: 'es' }, appURL ? 'Apunta la cámara de tu teléfono a este código para unirte.'
        : 'Abre Hush y escanea este código para unirte.',
        h('small', {}, `No necesitas un número de teléfono. Caduca el ${formatExpiry('es')}.`)),
      h('code', {}, flyer.link)),
    renderButton('Print', () => print(), { class: 'button primary', autofocus: true }),
  ]);
}
