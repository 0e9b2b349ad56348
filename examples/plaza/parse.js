/**
 * Any client can write any name, so a value that isn't JSON counts as none.
 * @type {(entry: { json(): any } | null) => any}
 */
export function parse(entry) {
  try {
    return entry?.json() ?? null;
  } catch {
    return null;
  }
}
