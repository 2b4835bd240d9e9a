// Puts records and checkpoints before third-party libraries. Reads a JSON list of cases, with bytes in
// base64, and prints for each one null, or why it was refused.
'use strict';

const {Sign1} = require('@auth0/cose');
const {verifyCheckpoint} = require('@sigstore/verify/dist/tlog/checkpoint');
const {verifyMerkleInclusion} = require('@sigstore/verify/dist/tlog/merkle');
const {createPublicKey} = require('crypto');
const {readFileSync} = require('fs');

/** @typedef {{key: string, record: string}} RecordCase */
/**
 * @typedef {{key: string, keyId: string, note: string, leaf: string, index: number, path: string[]}}
 * NoteCase
 */

/** @param {string} text */
const bytes = (text) => Buffer.from(text, 'base64');

/** @param {RecordCase | NoteCase} item */
async function check(item) {
  const publicKey = createPublicKey(
      {format: 'jwk', key: {kty: 'OKP', crv: 'Ed25519', x: bytes(item.key).toString('base64url')}});
  if ('record' in item) {
    await Sign1.decode(bytes(item.record)).verify(publicKey);
    return;
  }
  const entry = {
    canonicalizedBody: bytes(item.leaf),
    inclusionProof: {checkpoint: {envelope: item.note}, logIndex: item.index, hashes: item.path.map(bytes)},
  };
  const log = {logID: bytes(item.keyId), baseURL: item.note.split('\n')[0], publicKey};
  verifyMerkleInclusion(entry, verifyCheckpoint(entry, [log]));
}

/** @type {(RecordCase | NoteCase)[]} */
const cases = JSON.parse(readFileSync(0, 'utf8'));
Promise.all(cases.map((item) => check(item).then(() => null, String)))
    .then((why) => console.log(JSON.stringify(why)));
