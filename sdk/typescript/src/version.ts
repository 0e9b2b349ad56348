import type { Version } from "./options.js";

/** Makes a version for a group's i'th call. It sorts just below the version that the group left. No server gives one of its length, so it matches no condition. */
export function versionBefore(final: Version, i: number): Version {
  return final && predecessor(final) + (i + 1).toString(16).padStart(8, "0");
}

/** A version less one, as a big-endian number. */
export function predecessor(version: Version): Version {
  return (BigInt(`0x${version}`) - 1n).toString(16).padStart(version.length, "0");
}
