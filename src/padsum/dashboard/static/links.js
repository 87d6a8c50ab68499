// The heat map of the key links, and the list of the slowest ones.

import { Chart, getShade, renderLegend } from "./charts.js";
import { getElement, renderInto, renderTable } from "./dom.js";
import { formatBytes, formatHospitals } from "./format.js";

// A few links with much more key than the rest do not set the scale.
const SCALE_QUANTILE = 0.95;
const MAX_NAMED_GROUP_COUNT = 3;
const chart = new Chart("links");

export function renderLinks({ links, status }) {
  renderTable("slowest-links", ["Link", "Rate", "Stock"], (links?.slowest_links ?? []).map((item) => [
    item.link.map((id) => formatHospitals(status, id)).join(" ↔ "), `${formatBytes(item.rate_bytes_per_s)}/s`, formatBytes(item.stock_bytes),
  ]));
  const limits = status.limiting_groups.map((group) => `${group.description} at ${formatBytes(group.bytes_per_s)}/s`);
  const rest = limits.length > MAX_NAMED_GROUP_COUNT ? ` and ${limits.length - MAX_NAMED_GROUP_COUNT} more` : "";
  renderInto("key-limit", limits.length ? `Limited by ${limits.slice(0, MAX_NAMED_GROUP_COUNT).join(", ")}${rest}` : "");
  if (!links) {
    chart.drawNotice("unknown without a leader");
    return renderLegend("links-legend", []);
  }
  const measure = getElement("link-measure").value;
  const sorted = Float64Array.from(links[measure].flat().filter(Boolean)).sort();
  const maximum = sorted[Math.floor(SCALE_QUANTILE * (sorted.length - 1))] ?? 0;
  const quarantined = new Set(links.quarantined_cells.flatMap((cell) => [`${cell}`, `${cell.toReversed()}`]));
  const getFill = (row, column) => {
    const [linkCount, deadCount] = [links.link_counts[row][column], links.dead_counts[row][column]];
    if (quarantined.has(`${row},${column}`)) return ["warning"];
    if (!linkCount) return row === column ? null : ["empty"];
    return deadCount ? ["critical", 0.4 + (0.6 * deadCount) / linkCount] : getShade(links[measure][row][column] / (maximum || 1));
  };
  const formatGroup = (range) => formatHospitals(status, ...range);
  const describeCell = (row, column) => {
    const [linkCount, deadCount] = [links.link_counts[row][column], links.dead_counts[row][column]];
    const supply = `${formatBytes(links.stock_bytes[row][column])}, ${formatBytes(links.rates_bytes_per_s[row][column])}/s`;
    return [
      `${formatGroup(links.groups[row])} ↔ ${formatGroup(links.groups[column])}`,
      linkCount ? supply : "no link, or no current report",
      linkCount > 1 && `mean of ${linkCount} links, ${deadCount} of them dead`,
      quarantined.has(`${row},${column}`) && "quarantined",
    ].filter(Boolean).join("\n");
  };
  const labels = links.groups.map(([firstId]) => firstId);
  chart.drawGrid({ rowLabels: labels, columnLabels: labels, getFill, describeCell });
  const unit = measure === "stock_bytes" ? "" : "/s";
  const scale = (maximum ? [0, 1] : []).map((fraction) => [getShade(fraction), formatBytes(fraction * maximum) + unit]);
  renderLegend("links-legend", [...scale, [["critical"], "dead"], [["warning"], "quarantined"], [["empty"], "no report"]]);
}
