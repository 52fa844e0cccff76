// Draws the lanes as SVG: one row per creator, the node's storage time from left to right.

import { parseBlockId } from "./api.js";
import { createEmptyMessage, createSvgElement, getElement, updateChildren } from "./dom.js";
import { formatCount, formatNumber } from "./format.js";
import { MAX_MARKS_PER_LANE } from "./lanes.js";

/** @import { Status } from "./api.js" */
/** @import { Lane, Mark } from "./lanes.js" */
/** @typedef {{x: number, y: number}} Point */

const LABEL_WIDTH = 150;
const LABEL_END_LENGTH = 9;
const MAX_LABEL_LENGTH = 2 * LABEL_END_LENGTH + 1;
const RIGHT_MARGIN = 34;
const AXIS_HEIGHT = 26;
const TICK_COUNT = 5;
const MIN_TICK_SPACING = 60;
const MAX_EDGES_PER_MARK = 4;
const WINDOWS_MS = [1, 2.5, 5, 10, 25, 50, 150, 300, 900, 3000, 18_000, 54_000].map((seconds) => seconds * 1000);

/**
 * Returns the shortest window that shows every mark, or else the longest that the busiest lane fills.
 * @param {Lane[]} lanes
 * @param {number} endTime
 */
function selectWindow(lanes, endTime) {
  /** @param {Lane} lane */
  const getSpan = (lane) => endTime - (lane.marks[0]?.time ?? endTime);
  const totalSpan = Math.max(...lanes.map(getSpan));
  const filledSpan = Math.min(...lanes.filter((lane) => lane.marks.length === MAX_MARKS_PER_LANE).map(getSpan));
  const windows = WINDOWS_MS.filter((window, index) => index === 0 || window <= filledSpan);
  return windows.find((window) => window > totalSpan) ?? Math.max(...windows);
}

/**
 * @param {Point} source
 * @param {Point} target
 * @param {string} className
 */
function createEdge(source, target, className) {
  const middleX = (source.x + target.x) / 2;
  const d = `M${source.x} ${source.y}C${middleX} ${source.y} ${middleX} ${target.y} ${target.x} ${target.y}`;
  return createSvgElement("path", { class: className, d });
}

/**
 * @param {Lane} lane
 * @param {Mark} mark
 * @param {Point} point
 * @param {boolean} isSelected
 */
function createMark(lane, mark, { x, y }, isSelected) {
  const blockCount = mark.last - mark.first + 1;
  const radius = Math.min(8, 2.8 + 0.8 * Math.sqrt(blockCount)).toFixed(1);
  const title = `${lane.member.name}: ${formatCount(blockCount, "block")} from sequence ${formatNumber(mark.first)}`;
  return createSvgElement(
    "circle",
    { class: isSelected ? "mark selected" : "mark", cx: x, cy: y, r: radius, "data-block": mark.blockId },
    createSvgElement("title", {}, title),
  );
}

/**
 * @param {Lane} lane
 * @param {number} y
 * @param {number} endX
 */
function createLaneAxis({ member }, y, endX) {
  const label =
    member.name.length > MAX_LABEL_LENGTH
      ? `${member.name.slice(0, LABEL_END_LENGTH)}…${member.name.slice(-LABEL_END_LENGTH)}`
      : member.name;
  return [
    createSvgElement("text", { class: "label", x: 16, y }, label, createSvgElement("title", {}, member.name)),
    createSvgElement("line", { class: "chain", x1: LABEL_WIDTH, x2: endX, y1: y, y2: y }),
  ];
}

/**
 * @param {Lane[]} lanes
 * @param {Status} status
 * @param {string | undefined} selectedId the block whose edges are highlighted
 */
export function renderGraph(lanes, { member: ownId, block_count }, selectedId) {
  const container = getElement("graph");
  const endTime = Math.max(...lanes.map((lane) => lane.marks.at(-1)?.time ?? 0));
  if (endTime <= 0) {
    const message = Number(block_count) > 0 ? "No block can be shown now." : "This node exposes no blocks yet.";
    updateChildren(container, [createEmptyMessage(message)]);
    return;
  }
  const window = selectWindow(lanes, endTime);
  const endX = container.clientWidth - RIGHT_MARGIN;
  const plotHeight = container.clientHeight - AXIS_HEIGHT;
  /** @param {number} time */
  const getX = (time) => Math.round(endX - ((endTime - time) / window) * (endX - LABEL_WIDTH));
  /** @param {number} laneIndex */
  const getY = (laneIndex) => Math.round(((laneIndex + 0.5) * plotHeight) / lanes.length);

  /** @type {Map<Mark | undefined, Point>} */
  const points = new Map();
  lanes.forEach((lane, index) => {
    for (const mark of lane.marks.filter(({ time }) => endTime - time <= window)) {
      points.set(mark, { x: getX(mark.time), y: getY(index) });
    }
  });
  /** @param {string} id */
  const findMark = (id) => {
    const { creator, sequence } = parseBlockId(id);
    return lanes.find((lane) => lane.member.id === creator)?.findMark(sequence);
  };
  const selectedMark = selectedId ? findMark(selectedId) : undefined;

  /** @type {Element[]} */
  const edges = [];
  const rows = lanes.map((lane, index) => {
    const className = lane.member.id === ownId ? "lane own" : "lane";
    const row = createSvgElement("g", { class: className }, ...createLaneAxis(lane, getY(index), endX));
    for (const mark of lane.marks) {
      const source = points.get(mark);
      if (!source) {
        continue;
      }
      row.append(createMark(lane, mark, source, mark === selectedMark));
      const markEdges = mark.pointers.flatMap(({ id, kind }) => {
        const targetMark = findMark(id);
        const target = points.get(targetMark);
        const highlight = mark === selectedMark || targetMark === selectedMark ? " selected" : "";
        const kindClass = kind === "POINTER_KIND_REFERENCE" ? "reference" : "tip";
        return target ? [{ target, edgeClass: `edge ${kindClass}${highlight}` }] : [];
      });
      for (const { target, edgeClass } of markEdges.slice(0, MAX_EDGES_PER_MARK)) {
        edges.push(createEdge(source, target, edgeClass));
      }
    }
    return row;
  });

  const tickCount = endX - LABEL_WIDTH < TICK_COUNT * MIN_TICK_SPACING ? 2 : TICK_COUNT;
  const ticks = Array.from({ length: tickCount + 1 }, (_, index) => {
    const age = (index * window) / tickCount;
    const x = getX(endTime - age);
    const label = index === 0 ? new Date(endTime).toISOString().slice(11, 19) : `−${formatNumber(age / 1000)} s`;
    return createSvgElement(
      "g",
      { class: "tick" },
      createSvgElement("line", { x1: x, x2: x, y1: 0, y2: plotHeight }),
      createSvgElement("text", { x, y: plotHeight + 12 }, label),
    );
  });
  const layers = [ticks, edges, rows].map((elements) => createSvgElement("g", {}, ...elements));
  updateChildren(container, [createSvgElement("svg", { role: "img", "aria-label": "Block graph" }, ...layers)]);
}
