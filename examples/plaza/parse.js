/**
 * Any client can write any name, so a value that isn't JSON counts as none. An object keeps only its plain
 * fields, and none such as `toString`. So whatever this returns, or any field of it, can be made a number or a string.
 * @type {(entry: { json(): any } | null) => any}
 */
export function parse(entry) {
  try {
    const value = entry?.json() ?? null;
    if (value === null || typeof value !== "object") return value;
    return Object.fromEntries(Object.entries(value).filter(([key, field]) => typeof field !== "object" && !(key in {})));
  } catch {
    return null;
  }
}
