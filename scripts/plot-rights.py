#!/usr/bin/env python3
"""Prints an SVG of shares and latency per region, with one column for each CSV file of TestComparePolicies."""

import csv
import math
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

COLORS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#d55e00"]
PANEL_WIDTH, PANEL_HEIGHT, LEFT_MARGIN, TOP_MARGIN, GAP = 330, 170, 70, 50, 24
LATENCY_TICKS_MS = [1, 30, 300, 2000]

Row = dict[str, str]


def format_text(x: float, y: float, text: str, anchor: str = "middle", attributes: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" {attributes}>{text}</text>'


def draw_panel(left: int, top: int, rows: list[Row], regions: list[str], get_fraction: Callable[[Row], float | None],
               ticks: list[tuple[float, str]]) -> Iterator[str]:
    """Yields one line per region. get_fraction maps a row to a height from 0 to 1, or to None for a gap."""
    duration = math.ceil(float(rows[-1]["seconds"]))
    yield f'<rect x="{left}" y="{top}" width="{PANEL_WIDTH}" height="{PANEL_HEIGHT}" fill="none" stroke="#999"/>'
    for fraction, label in ticks:
        y = top + PANEL_HEIGHT * (1 - fraction)
        yield f'<path d="M{left} {y:.0f}h{PANEL_WIDTH}" stroke="#ddd"/>'
        if left == LEFT_MARGIN:
            yield format_text(left - 5, y + 4, label, "end")
    for seconds in range(0, duration, 10):
        yield format_text(left + PANEL_WIDTH * seconds / duration, top + PANEL_HEIGHT + 14, f"{seconds} s")
    for region, color in zip(regions, COLORS):
        path, command = "", "M"
        for row in (row for row in rows if row["region"] == region):
            row_fraction = get_fraction(row)
            if row_fraction is not None:
                path += f'{command}{left + PANEL_WIDTH * float(row["seconds"]) / duration:.1f} {top + PANEL_HEIGHT * (1 - row_fraction):.0f}'
            command = "M" if row_fraction is None else "L"
        yield f'<path d="{path}" fill="none" stroke="{color}" stroke-width="1.2"/>'


def scale_latency(milliseconds: float) -> float | None:
    return min(1, math.log(milliseconds) / math.log(LATENCY_TICKS_MS[-1])) if milliseconds >= 1 else None


def draw_figure(paths: list[Path]) -> Iterator[str]:
    tables = [list(csv.DictReader(path.read_text().splitlines())) for path in paths]
    regions = list(dict.fromkeys(row["region"] for row in tables[0]))
    max_share = max(int(row["share"]) for rows in tables for row in rows)
    width, latency_top = LEFT_MARGIN + len(paths) * (PANEL_WIDTH + GAP), TOP_MARGIN + PANEL_HEIGHT + 32
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {latency_top + PANEL_HEIGHT + 24}" font-family="sans-serif" font-size="12">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    for index, (region, color) in enumerate(zip(regions, COLORS)):
        yield format_text(LEFT_MARGIN + 50 * index, 16, f"&#9632; {region}", "start", f'fill="{color}"')
    for top, label in [(TOP_MARGIN, "share (billions of cents)"), (latency_top, "p99 of confirmed (ms)")]:
        yield format_text(-top - PANEL_HEIGHT / 2, 18, label, attributes='transform="rotate(-90)"')
    share_ticks = [(fraction, f"{fraction * max_share / 1e9:.1f}") for fraction in (0, 0.5, 1)]
    latency_ticks = [(scale_latency(tick) or 0, str(tick)) for tick in LATENCY_TICKS_MS]
    for column, (path, rows) in enumerate(zip(paths, tables)):
        left = LEFT_MARGIN + column * (PANEL_WIDTH + GAP)
        yield format_text(left + PANEL_WIDTH / 2, TOP_MARGIN - 8, path.stem.replace("-", ": "), attributes='font-weight="bold"')
        yield from draw_panel(left, TOP_MARGIN, rows, regions, lambda row: int(row["share"]) / max_share, share_ticks)
        yield from draw_panel(left, latency_top, rows, regions, lambda row: scale_latency(float(row["p99_ms"])), latency_ticks)
    yield "</svg>"


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(f"usage: {sys.argv[0]} CSV_FILE...")
    print("\n".join(draw_figure([Path(argument) for argument in sys.argv[1:]])))
