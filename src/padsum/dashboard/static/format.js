// Numbers as text. Sizes have the units of padsum.formatting.

export const UNKNOWN = "–";

export const formatCount = (count) => count.toLocaleString("en");

export const formatRange = (first, last) => (first === last ? `${first}` : `${first}–${last}`);

/** Name a range of IDs. A single hospital with its own name also shows its ID, which the charts' axes use. */
export function formatHospitals({ hospitals }, firstId, lastId = firstId) {
  if (firstId !== lastId) return `hospitals ${formatRange(firstId, lastId)}`;
  const defaultName = `hospital-${firstId}`;
  const name = hospitals.find((item) => item.hospital_id === firstId)?.name ?? defaultName;
  return name === defaultName ? name : `${name} (${firstId})`;
}

export const formatTime = (wallTimeS) => new Date(1000 * wallTimeS).toLocaleString();

export function formatBytes(count) {
  const power = Math.min(Math.floor(Math.log10(Math.max(count, 1)) / 3), 3);
  return `${(count / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "KB", "MB", "GB"][power]}`;
}

export function formatDuration(durationS) {
  const [unitS, unit] = [[86400, "days"], [3600, "h"], [60, "min"]].find(([size]) => durationS >= 2 * size) ?? [1, "s"];
  return `${Math.floor(durationS / unitS)} ${unit}`;
}
