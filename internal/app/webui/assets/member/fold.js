// Compares texts without their letter case, accents and spacing.

const ignoredPattern = /[\p{Cf}\p{VS}]|(?!(?<=[иИ])\u0306)(?=\p{Mn})[\u0300-\u036F\u0591-\u05C7\u064B-\u065F\u0670\u1AB0-\u1AFF\u1DC0-\u1DFF\uFE20-\uFE2F]/gu;
/** @type {Record<string, string>} */
const baseLetters = { đ: 'd', ħ: 'h', ł: 'l', ø: 'o', ŧ: 't', ς: 'σ' };

/** @param {string} text It is folded as by textfold.Fold, with one space for each run of white space. */
export function foldText(text) {
  return text.normalize('NFD').replace(ignoredPattern, '').toLowerCase().toUpperCase().toLowerCase()
    .replace(/[đħłøŧς]/g, (letter) => baseLetters[letter] ?? letter).replace(/\s+/g, ' ').normalize('NFC');
}

/**
 * Ignores letter case, accents and the spaces around query.
 * @param {string} name
 * @param {string} query
 */
export function matchesQuery(name, query) {
  return foldText(name).includes(foldText(query.trim()));
}
