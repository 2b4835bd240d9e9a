// What readers.js uses, so that it type-checks with no package installed.
declare module '@auth0/cose';
declare module '@sigstore/verify/*';
declare module 'crypto';
declare module 'fs';
declare const Buffer: {from(text: string, encoding: string): {toString(encoding: string): string}};
