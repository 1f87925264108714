#!/usr/bin/env python3
"""Prints an SVG of throughput and on-time share against machine count.

The CSV file has the columns machine_count, confirmed_per_second and on_time_share, and optionally series. The rows of one
series are joined by a line.
"""

import csv
import math
import sys
from collections.abc import Iterator
from html import escape
from pathlib import Path

COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00"]
PANEL_WIDTH, PANEL_HEIGHT, LEFT_MARGIN, TOP_MARGIN, BOTTOM_MARGIN = 340, 220, 75, 50, 42

Row = dict[str, str]


def format_text(x: float, y: float, text: str, anchor: str = "middle", attributes: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" {attributes}>{escape(text)}</text>'


def compute_ticks(maximum: float) -> list[float]:
    """Returns at most seven multiples of a round step, from 0 up to maximum."""
    magnitude = 10 ** math.floor(math.log10(maximum / 6))
    step = next(factor * magnitude for factor in (1, 2, 5, 10) if factor * magnitude >= maximum / 6)
    return [index * step for index in range(math.floor(maximum / step) + 1)]


def draw_panel(left: int, title: str, column: str, value_format: str, rows_by_series: dict[str, list[Row]]) -> Iterator[str]:
    all_rows = [row for rows in rows_by_series.values() for row in rows]
    max_x, max_y = (1.15 * max(1, *(float(row[name]) for row in all_rows)) for name in ("machine_count", column))
    bottom = TOP_MARGIN + PANEL_HEIGHT
    yield format_text(left + PANEL_WIDTH / 2, TOP_MARGIN - 8, title, attributes='font-weight="bold"')
    yield format_text(left + PANEL_WIDTH / 2, bottom + 32, "machines")
    for tick in compute_ticks(max_y):
        y = bottom - PANEL_HEIGHT * tick / max_y
        yield f'<path d="M{left} {y:.0f}h{PANEL_WIDTH}" stroke="#ddd"/>'
        yield format_text(left - 5, y + 4, f"{tick:,.10g}", "end")
    for tick in compute_ticks(max_x):
        yield format_text(left + PANEL_WIDTH * tick / max_x, bottom + 15, f"{tick:,.10g}")
    yield f'<rect x="{left}" y="{TOP_MARGIN}" width="{PANEL_WIDTH}" height="{PANEL_HEIGHT}" fill="none" stroke="#999"/>'
    for rows, color in zip(rows_by_series.values(), COLORS):
        points = []
        for machine_count, value in sorted((float(row["machine_count"]), float(row[column])) for row in rows):
            x, y = left + PANEL_WIDTH * machine_count / max_x, bottom - PANEL_HEIGHT * value / max_y
            points.append(f"{x:.1f},{y:.1f}")
            yield f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3.5" fill="{color}"/>'
            yield format_text(x, y - 8, format(value, value_format), attributes=f'fill="{color}" font-size="10"')
        yield f'<polyline points="{" ".join(points)}" fill="none" stroke="{color}" stroke-width="1.5"/>'


def draw_figure(rows_by_series: dict[str, list[Row]]) -> Iterator[str]:
    width, height = 2 * (LEFT_MARGIN + PANEL_WIDTH) + 20, TOP_MARGIN + PANEL_HEIGHT + BOTTOM_MARGIN
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="12">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    for index, (name, color) in enumerate(zip(rows_by_series, COLORS)):
        if name:
            yield format_text(LEFT_MARGIN + (width - LEFT_MARGIN) * index / len(rows_by_series), 16, f"● {name}", "start", f'fill="{color}"')
    yield from draw_panel(LEFT_MARGIN, "Confirmed payments per second", "confirmed_per_second", ",.0f", rows_by_series)
    yield from draw_panel(2 * LEFT_MARGIN + PANEL_WIDTH, "Share confirmed within 30 ms", "on_time_share", ".3f", rows_by_series)
    yield "</svg>"


def read_series(path: Path) -> dict[str, list[Row]]:
    rows_by_series: dict[str, list[Row]] = {}
    for row in csv.DictReader(path.read_text().splitlines()):
        rows_by_series.setdefault(row.get("series") or "", []).append(row)
    if not 1 <= len(rows_by_series) <= len(COLORS):
        sys.exit(f"{path} has {len(rows_by_series)} series, expected 1 to {len(COLORS)}")
    return rows_by_series


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(f"usage: {sys.argv[0]} CSV_FILE")
    print("\n".join(draw_figure(read_series(Path(sys.argv[1])))))
