// A name is bytes, and other clients can write one that is not UTF-8. Replacing its bad bytes would
// make a listing invent names. So, much as in Python's "surrogateescape", each of its bytes from 0x80
// up becomes the lone surrogate U+DC00 + byte. No well-formed string has those, and calls take them back.
import { InvalidError } from "./errors.js";
import { MAX_NAME } from "./rules.js";

export function decodeName(bytes: Uint8Array): string {
  try {
    return new TextDecoder("utf-8", { ignoreBOM: true, fatal: true }).decode(bytes);
  } catch {
    return String.fromCharCode(...Array.from(bytes, (byte) => (byte < 0x80 ? byte : 0xdc00 + byte)));
  }
}

export function encodeName(name: string): Uint8Array {
  if (typeof name !== "string") throw new InvalidError("a name must be a well-formed string");
  const escaped = /\p{Surrogate}/u.test(name);
  const bytes = escaped ? Uint8Array.from(name, (char) => char.charCodeAt(0)) : new TextEncoder().encode(name);
  if (bytes.length === 0 || bytes.length > MAX_NAME) throw new InvalidError(`a name is 1 to ${MAX_NAME} bytes, not ${bytes.length}`);
  // Two strings must never stand for one name.
  if (escaped && decodeName(bytes) !== name) throw new InvalidError("a name must be a well-formed string, or come from a listing");
  return bytes;
}
