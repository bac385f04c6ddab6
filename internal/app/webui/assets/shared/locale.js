// The language, the strings of the shared components, and the formats of times.

/** @typedef {'en' | 'es'} Language */

/** @type {Language} */
let language = 'en';
let formats = createFormats();

function createFormats() {
  const locale = navigator.languages.find((tag) => new RegExp(`^${language}-\\w+$`).test(tag)) ?? language;
  return {
    locale,
    time: new Intl.DateTimeFormat(locale, { timeStyle: 'short' }),
    shortDate: new Intl.DateTimeFormat(locale, { month: 'short', day: 'numeric' }),
    date: new Intl.DateTimeFormat(locale, { dateStyle: 'long' }),
    dateTime: new Intl.DateTimeFormat(locale, { dateStyle: 'medium', timeStyle: 'short' }),
  };
}

/** @param {string} preferred A language, or '' for the browser's. */
export function setLanguage(preferred) {
  language = [preferred, ...navigator.languages].find((tag) => /^(en|es)\b/.test(tag))?.startsWith('es') ? 'es' : 'en';
  document.documentElement.lang = language;
  formats = createFormats();
}

export function getLanguage() {
  return language;
}

/**
 * Returns a view of the catalog of whichever language is current.
 * @template {object} Catalog
 * @param {{en: Catalog, es: NoInfer<Catalog>}} catalogs
 * @returns {Catalog}
 */
export function selectCatalog(catalogs) {
  return new Proxy(catalogs.en, { get: (_, key) => Reflect.get(catalogs[language], key) });
}

export const sharedStrings = selectCatalog({
  en: {
    cancel: 'Cancel',
    close: 'Close',
    tooLateToCancel: 'That was already under way, and is now done.',
    copy: 'Copy',
    copied: 'Copied.',
    required: 'Fill in the highlighted field.',
    invalid: 'Check the highlighted field.',
    hiddenCharacter: 'Invisible character',
    exactCharacters: 'Exact characters',
    blankCharacters: (/** @type {number} */ count) => `${count} blank characters`,
    longText: (/** @type {number} */ count) => `This text has ${count} characters. Read it to its end.`,
    unauthorized: 'Hush is running, but this tab lacks its secret address. Open the whole address that the program printed, or duplicate a tab that works.',
    other_tab: 'Hush is open in another tab or window. Use that one, or close it and reload this page.',
    device_full: 'This device has no room left for Hush. What was saved is safe. Free some space, and then open Hush again.',
    storage_deleted: 'The browser has deleted Hush’s data. Reload this page, and restore a backup.',
    unsupported_browser: 'This browser cannot store a Hush profile. Leave private browsing, or update the browser.',
    stopped: 'Hush has stopped, or could not load. Check your connection, and reload this page.',
    disconnected: 'This page cannot reach the Hush program on your computer. Start it again, and open the address that it prints.',
  },
  es: {
    cancel: 'Cancelar',
    close: 'Cerrar',
    tooLateToCancel: 'Eso ya estaba en marcha, y se completó.',
    copy: 'Copiar',
    copied: 'Copiado.',
    required: 'Completa el campo resaltado.',
    invalid: 'Revisa el campo resaltado.',
    exactCharacters: 'Caracteres exactos',
    blankCharacters: (/** @type {number} */ count) => `${count} caracteres en blanco`,
    longText: (/** @type {number} */ count) => `Este texto tiene ${count} caracteres. Léelo hasta el final.`,
    hiddenCharacter: 'Carácter invisible',
    unauthorized: 'Hush está en marcha, pero esta pestaña no tiene su dirección secreta. Abre la dirección completa que mostró el programa, o duplica una pestaña que funcione.',
    other_tab: 'Hush está abierto en otra pestaña o ventana. Usa esa, o ciérrala y recarga esta página.',
    device_full: 'Este dispositivo no tiene más espacio para Hush. Lo guardado está a salvo. Libera espacio y abre Hush de nuevo.',
    storage_deleted: 'El navegador borró los datos de Hush. Recarga esta página y restaura una copia de seguridad.',
    unsupported_browser: 'Este navegador no puede guardar un perfil de Hush. Sal de la navegación privada o actualiza el navegador.',
    stopped: 'Hush se detuvo o no pudo cargarse. Revisa tu conexión y recarga esta página.',
    disconnected: 'Esta página no encuentra el programa Hush en tu equipo. Inícialo de nuevo y abre la dirección que muestra.',
  },
});

/**
 * @param {string | number} time An RFC 3339 time, or Unix milliseconds.
 * @param {'time' | 'shortDate' | 'date' | 'dateTime'} style
 */
export function formatTime(time, style = 'dateTime') {
  return formats[style].format(new Date(time));
}

/**
 * @param {string | number} first
 * @param {string | number} second
 */
export function isSameDay(first, second) {
  return new Date(first).toDateString() === new Date(second).toDateString();
}

/** @type {[string, number][]} */
const unitSeconds = [['week', 604800], ['day', 86400], ['hour', 3600], ['minute', 60]];

/**
 * Formats a duration in the largest unit that divides it, or if isRounded, that it holds twice.
 * @param {number} seconds
 */
export function formatDuration(seconds, isRounded = false) {
  const [unit, size] = unitSeconds.find(([, size]) => (isRounded ? seconds >= 2 * size : seconds % size === 0)) ?? ['second', 1];
  return Math.round(seconds / size).toLocaleString(formats.locale, { style: 'unit', unit, unitDisplay: 'long' });
}

/** @param {number} size In bytes. A megabyte is 1,024 kilobytes here, as in the limit of a file. */
export function formatSize(size) {
  const [unit, count] = size < 1000 << 10 ? ['kilobyte', Math.ceil(size / (1 << 10))] : ['megabyte', size / (1 << 20)];
  return count.toLocaleString(formats.locale, { style: 'unit', unit, maximumFractionDigits: 1 });
}
