import { maxListedNameCount } from "./tuning.js";

const numberFormats = [0, 1, 2].map((maximumFractionDigits) => new Intl.NumberFormat("en-US", { maximumFractionDigits }));

export const compareText = new Intl.Collator("en", { numeric: true }).compare;

export function compareNames(a, b) {
  return compareText(a.name, b.name);
}

// formatNumber returns "" for null and undefined. fractionDigitCount is at most 2.
export function formatNumber(value, fractionDigitCount = 0) {
  return typeof value === "number" ? numberFormats[fractionDigitCount].format(value) : "";
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatNames(names) {
  const omittedCount = names.length - maxListedNameCount;
  return names.toSorted(compareText).slice(0, maxListedNameCount).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

export function formatAge(milliseconds) {
  const seconds = Math.max(0, Math.floor(milliseconds / 1000));
  return seconds < 120 ? `${seconds} s` : `${formatNumber(Math.floor(seconds / 60))} min`;
}

// formatTime returns UTC, or time itself if it is beyond the range of Date, as a producer's time can be.
export function formatTime(time) {
  return new Date(time).toJSON()?.replace("T", " ").replace("Z", "") ?? String(time);
}
