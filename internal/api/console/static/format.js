const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const fractionFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

/** @param {number | string | undefined} value */
export function formatNumber(value) {
  const number = Number(value ?? 0);
  return (number < 10 ? fractionFormat : integerFormat).format(number);
}

/**
 * @param {number} count
 * @param {string} noun in the singular
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {string | undefined} duration a protobuf duration, such as "0.040s" */
export function formatDuration(duration) {
  const seconds = Number.parseFloat(duration ?? "0");
  if (seconds >= 1) {
    return `${formatNumber(seconds)} s`;
  }
  if (seconds >= 0.001) {
    return `${formatNumber(1000 * seconds)} ms`;
  }
  return seconds > 0 ? `${(1000 * seconds).toFixed(2)} ms` : "–";
}

/** @param {number} time milliseconds since the Unix epoch */
export function formatTimestamp(time) {
  return new Date(time).toISOString().replace("T", " ").replace("Z", " UTC");
}

/** @param {string | undefined} timestamp in the past */
export function formatSince(timestamp = "") {
  const isToday = timestamp.slice(0, 10) === new Date().toISOString().slice(0, 10);
  return `${timestamp.slice(isToday ? 11 : 0, 19).replace("T", " ")} UTC`;
}

/** Dates data that has just arrived, and that is not read again each second. */
export function formatReadTime() {
  return `as of ${formatSince(new Date().toISOString())}`;
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {string} value such as "DECISION_STATE_PENDING" */
export function formatEnum(value) {
  return value.slice(value.lastIndexOf("_") + 1).toLowerCase();
}
