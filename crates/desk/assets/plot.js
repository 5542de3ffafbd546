// Positions on a grid of latitude and longitude. It has no map, so no outside service learns where anyone is.

import { el } from "./dom.js";
import { button, freshness, now } from "./parts.js";
import { ago, amount, inert, t } from "./words.js";

const METRES_A_DEGREE = 111_320;
const RADIANS = Math.PI / 180;
const LABELS_MAX = 150;
const [SPAN_MIN, SPAN_MAX] = [0.002, 200];

const wrap = (degrees) => ((((degrees + 180) % 360) + 360) % 360) - 180;

/** The largest of 1, 2 or 5 times a power of ten that is not above `value`. */
function round(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [5, 2, 1].map((digit) => digit * power).find((step) => step <= value) ?? power;
}

export function plot(chosen) {
  const canvas = el("canvas", { role: "img", ariaLabel: t("plot.label"), dir: "ltr" });
  let points = [];
  // `span` is the degrees of latitude from top to bottom. The view follows the points until she moves it.
  const view = { lat: 0, lon: 0, span: 140, isHers: false };

  const scales = () => {
    const y = canvas.clientHeight / view.span;
    return [y * Math.max(0.1, Math.cos(view.lat * RADIANS)), y];
  };

  function projection() {
    const [[x, y], { clientWidth, clientHeight }] = [scales(), canvas];
    return (lat, lon) => [clientWidth / 2 + wrap(lon - view.lon) * x, clientHeight / 2 - (lat - view.lat) * y];
  }

  function fit() {
    view.isHers = false;
    if (points.length && canvas.clientWidth) {
      // Longitudes count from the first point's, so that a fleet across the date line stays together.
      const bounds = (values) => values.reduce(([low, high], it) => [Math.min(low, it), Math.max(high, it)], [Infinity, -Infinity]);
      const [south, north] = bounds(points.map(([, lat]) => lat));
      const [west, east] = bounds(points.map(([, , lon]) => wrap(lon - points[0][2])));
      [view.lat, view.lon] = [(south + north) / 2, points[0][2] + (west + east) / 2];
      const across = ((east - west) * Math.max(0.1, Math.cos(view.lat * RADIANS)) * canvas.clientHeight) / canvas.clientWidth;
      view.span = Math.max(5 * SPAN_MIN, 1.4 * Math.max(north - south, across));
    }
    draw();
  }

  function move(change) {
    Object.assign(view, change, { isHers: true });
    view.lat = Math.max(-90, Math.min(90, view.lat));
    draw();
  }

  const zoom = (factor) => move({ span: Math.max(SPAN_MIN, Math.min(SPAN_MAX, view.span * factor)) });

  function draw() {
    const { clientWidth: width, clientHeight: height } = canvas;
    if (!width) return;
    Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    const pen = canvas.getContext("2d");
    const colour = (kind) => getComputedStyle(node.querySelector(`.${kind}`)).getPropertyValue("caret-color");
    const colours = Object.fromEntries(["good", "warn", "old", "failed", "grid", "ink"].map((kind) => [kind, colour(kind)]));
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = "11px system-ui, sans-serif";
    drawGrid(pen, width, height, colours);
    drawPoints(pen, width, height, colours);
  }

  function drawGrid(pen, width, height, colours) {
    const [project, [perLon, perLat]] = [projection(), scales()];
    const lines = (centre, pixels, scale, each) => {
      const [step, half] = [round(220 / scale), Math.min(180, pixels / scale / 2)];
      const digits = Math.max(0, -Math.floor(Math.log10(step)));
      for (let n = Math.ceil((centre - half) / step); n * step <= centre + half; n++) each(n * step, `${wrap(n * step).toFixed(digits)}°`);
    };
    const line = (box, label, x, y) => {
      pen.fillStyle = colours.grid;
      pen.fillRect(...box.map(Math.round));
      pen.fillStyle = colours.old;
      pen.fillText(label, x, y);
    };
    lines(view.lat, height, perLat, (lat, label) => {
      const [, y] = project(lat, view.lon);
      if (Math.abs(lat) <= 90) line([0, y, width, 1], label, 4, y - 4);
    });
    lines(view.lon, width, perLon, (lon, label) => {
      const [x] = project(view.lat, lon);
      line([x, 0, 1, height], label, x + 4, 13);
    });
    const metres = round((140 / perLat) * METRES_A_DEGREE);
    pen.fillStyle = colours.ink;
    pen.fillRect(16, height - 14, (metres / METRES_A_DEGREE) * perLat, 3);
    pen.fillText(metres < 1000 ? amount(metres, "meter") : amount(metres / 1000, "kilometer"), 16, height - 20);
  }

  function drawPoints(pen, width, height, colours) {
    const project = projection();
    const placed = points.map(([name, lat, lon, at, isCalling]) => ({ name, at, isCalling, spot: project(lat, lon) }));
    // Thousands of phones can share a pixel.
    const covered = new Uint8Array(width * height);
    const isShown = ({ isCalling, spot: [x, y] }) => {
      if (x < 0 || x >= width || y < 0 || y >= height) return false;
      const cell = (y >> 1) * width + (x >> 1);
      return isCalling || (!covered[cell] && (covered[cell] = 1));
    };
    const shown = placed.filter(isShown);
    const [calling, others] = [true, false].map((wanted) => shown.filter((it) => it.isCalling === wanted));
    const isCrowded = shown.length > LABELS_MAX;
    // A colour takes longer to set than a point to draw.
    for (const [kind, alike] of Map.groupBy(isCrowded ? others : [], ({ at }) => freshness(at))) {
      pen.fillStyle = colours[kind];
      for (const { spot } of alike) pen.fillRect(Math.round(spot[0]) - 1, Math.round(spot[1]) - 1, 3, 3);
    }
    const taken = [];
    // Calls for help are drawn last, so that nothing covers them.
    for (const { name, at, isCalling, spot: [x, y] } of isCrowded ? calling : [...others, ...calling]) {
      pen.fillStyle = colours[isCalling ? "failed" : freshness(at)];
      pen.beginPath();
      pen.arc(x, y, isCalling ? 9 : 5, 0, 2 * Math.PI);
      pen.fill();
      if (!isCalling && taken.some(([left, top]) => Math.abs(left - x) < 110 && Math.abs(top - y) < 26)) continue;
      taken.push([x, y]);
      pen.fillStyle = colours.old;
      pen.fillText(ago(at, now()), x + 12, y + 12);
      pen.fillStyle = colours[isCalling ? "failed" : "ink"];
      pen.fillText(isCalling ? `${t("sos")} ${inert(name)}` : inert(name), x + 12, y - 1);
    }
  }

  let dragged = 0;
  canvas.onpointerdown = ({ pointerId }) => ((dragged = 0), canvas.setPointerCapture(pointerId));
  canvas.onpointermove = ({ buttons, movementX, movementY }) => {
    if (!buttons) return;
    dragged += Math.abs(movementX) + Math.abs(movementY);
    const [perLon, perLat] = scales();
    move({ lon: view.lon - movementX / perLon, lat: view.lat + movementY / perLat });
  };
  canvas.onwheel = (event) => (event.preventDefault(), zoom(1.25 ** Math.sign(event.deltaY)));
  canvas.onclick = ({ offsetX, offsetY }) => {
    const project = projection();
    let nearest = { distance: dragged > 4 ? 0 : 12 };
    for (const [name, lat, lon] of points) {
      const [x, y] = project(lat, lon);
      const distance = Math.hypot(x - offsetX, y - offsetY);
      if (distance < nearest.distance) nearest = { distance, name };
    }
    if (nearest.name) chosen(nearest.name);
  };
  new ResizeObserver(() => (view.isHers ? draw() : fit())).observe(canvas);

  const key = [["good", "plot.fresh"], ["warn", "plot.stale"], ["old", "plot.old"], ["failed", "sos"]];
  const node = el(
    "div.card.flush.plot",
    canvas,
    el(
      "div.legend.grid",
      key.map(([kind, word]) => el(`span.standing.${kind}`, t(word))),
      el(
        "span.actions.ink",
        button("closer", "+", () => zoom(0.5), { ariaLabel: t("plot.closer") }),
        button("farther", "−", () => zoom(2), { ariaLabel: t("plot.farther") }),
        button("fit", t("plot.fit"), fit),
      ),
    ),
  );
  return {
    node,
    show(next, isNewSubject) {
      points = next;
      view.isHers && !isNewSubject ? draw() : fit();
    },
  };
}
