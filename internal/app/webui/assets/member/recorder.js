// Records a voice note with the browser's encoder.

import { InputError, renderBanner, renderButton } from '../shared/controls.js';
import { renderPage } from '../shared/page.js';
import { h } from '../shared/vendor/preact.js';
import { formatClock } from './attachment.js';
import { useBlobURL } from './blob_url.js';
import { showSentMessage } from './composer.js';
import { sendDraftFile } from './file_sending.js';
import { reportActivity } from './screen_lock.js';
import { openSendDialog } from './send_dialog.js';
import { findConversation, state } from './state.js';
import { strings } from './strings/index.js';
/** @import { MessageQueuer } from './send_dialog.js' */

/** Opus keeps speech clear at this rate, at which a minute is as large as a photo. */
const audioBitsPerSecond = 16_000;
/** A note of this length is still fetched without a request. */
const maxDurationMs = 3 * 60_000;
const clockIntervalMs = 250;
/** In order of preference. */
const mediaTypes = ['audio/webm;codecs=opus', 'audio/ogg;codecs=opus', 'audio/mp4'];

export function canRecord() {
  return 'MediaRecorder' in window && Boolean(navigator.mediaDevices);
}

class Recording {
  /** @type {'starting' | 'recording' | 'stopped' | 'failed'} */
  phase = 'starting';
  durationMs = 0;
  /** @type {Blob | undefined} */
  audio;
  #stopRequest = Promise.withResolvers();
  #completion = this.#recordAudio().catch(() => { this.phase = 'failed'; }).finally(renderPage);

  /** Resolves once the microphone is released. */
  stopRecording() {
    this.#stopRequest.resolve(undefined);
    return this.#completion;
  }

  async #recordAudio() {
    const stream = await navigator.mediaDevices.getUserMedia({ audio: { channelCount: 1 } });
    let timer = 0;
    try {
      const mimeType = mediaTypes.find((type) => MediaRecorder.isTypeSupported(type));
      const recorder = new MediaRecorder(stream, { mimeType, audioBitsPerSecond });
      /** @type {Promise<Blob>} It also resolves if the system takes the microphone away. */
      const result = new Promise((resolve) => { recorder.ondataavailable = ({ data }) => resolve(data); });
      const startTime = performance.now();
      const updateClock = () => {
        this.durationMs = performance.now() - startTime;
        if (this.durationMs >= maxDurationMs) void this.stopRecording();
        reportActivity(); // A lock of the screen would end the recording.
        renderPage();
      };
      recorder.start();
      this.phase = 'recording';
      timer = setInterval(updateClock, clockIntervalMs);
      await Promise.race([this.#stopRequest.promise, result]);
      recorder.stop();
      updateClock();
      this.audio = await result;
      this.phase = 'stopped';
    } finally {
      clearInterval(timer);
      for (const track of stream.getTracks()) track.stop();
    }
  }
}

/** @type {{conversationId: string, recording: Recording} | undefined} A recording whose dialog the screen lock has closed. */
let interrupted;

/** Follows an unlock. */
export function resumeRecorder() {
  const resumed = interrupted;
  interrupted = undefined;
  if (resumed && findConversation(resumed.conversationId)) void openRecorder(resumed.conversationId, resumed.recording);
}

/** @param {string} conversationId */
export async function openRecorder(conversationId, recording = new Recording()) {
  /** @type {(values: unknown, queueMessage: MessageQueuer) => Promise<void>} */
  const onSubmit = async (_, queueMessage) => {
    if (recording.phase === 'starting') throw new InputError(strings.awaitingMicrophone);
    await recording.stopRecording();
    const { audio: data, durationMs } = recording;
    if (!data?.size) throw new InputError(strings.emptyRecording);
    const name = `voice.${/webm|ogg/.exec(data.type)?.[0] ?? 'm4a'}`;
    await queueMessage(() => sendDraftFile(conversationId, { name, data, durationMs }, ''));
  };
  const isSent = await openSendDialog(strings.attachmentKinds.voice, { conversationId, onSubmit }, () => renderRecording(recording));
  void recording.stopRecording();
  if (!isSent && state.session?.phase === 'screen_locked') interrupted = { conversationId, recording };
  if (isSent) await showSentMessage(conversationId);
}

/** @param {Recording} recording */
function renderRecording(recording) {
  const { phase, durationMs, audio } = recording;
  if (phase === 'failed') return renderBanner('warning', strings.noMicrophone);
  if (phase === 'starting') return h('p', {}, strings.awaitingMicrophone);
  return audio ? h(RecordedAudio, { audio }) : h('div', { class: 'row' },
    h('p', { class: 'grow recording', role: 'timer' }, strings.recording(formatClock(durationMs), formatClock(maxDurationMs))),
    renderButton(strings.stopRecording, () => recording.stopRecording()));
}

/** @param {{audio: Blob}} props */
function RecordedAudio({ audio }) {
  return h('audio', { src: useBlobURL(() => audio, [audio]), controls: true, 'aria-label': strings.attachmentKinds.voice });
}
