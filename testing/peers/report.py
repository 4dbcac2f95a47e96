#!/usr/bin/env python3
"""Tables and SVG plots from the results of bin/compare and `lockstep bench --csv`."""

import argparse
import csv
import io
import json
import math
import re
import statistics
import sys
from collections import defaultdict
from html import escape
from pathlib import Path

SYSTEMS = {
    "lockstep": "Lockstep",
    "postgresql": "PostgreSQL",
    "peer": "Iceberg and Nessie",
    "limit": "DuckDB in memory",
    "baseline": "Earlier Lockstep",
}
# A system holds a load if no request fails and neither p99 shows a growing backlog.
MAX_HELD_P99_MS = 5000
LATENCY_ROWS = (
    ("query", "p99_ms"),
    ("query", "p50_ms"),
    ("query.hottest_dataset", "p99_ms"),
    ("historical_query", "p99_ms"),
    ("historical_query.cache_miss", "p99_ms"),
    ("commit", "p50_ms"),
    ("commit", "p99_ms"),
    ("commit.without_conflict", "p99_ms"),
    ("commit_to_dashboard", "p99_ms"),
    ("stub_query", "p50_ms"),
    ("stub_query", "p99_ms"),
)
FIGURE_ROWS = (
    "acknowledged_commits_per_s",
    "failed_requests",
    "failed_warm_up_requests",
    "client_retries",
    "false_conflicts_percent",
    "executor_percent{java}",
    "worst_10_s_query_p99_ms",
    "worst_10_s_commit_p99_ms",
    "rows_per_query_p50",
    "rows_per_query_p99",
    "files_per_query",
    "puts_per_commit",
    "metadata_kib_per_commit",
    "write_amplification",
    "store_requests_per_s{GET}",
    "cores{node}",
)
DEFAULT_PANELS = (
    r"(query|commit)\.p99_ms",
    "files_per_query",
    ".*backlog.*",
    "store_object_count",
    "store_stored_bytes",
    r"resident_bytes\{.*",
    "catalog_entry_count",
    r"cpu_seconds_per_s\{.*",
)
COLORS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#555555")
PANEL_WIDTH, PANEL_HEIGHT, PANEL_COLUMN_COUNT = 480, 300, 2
BAR_PANEL_HEIGHT = 140

Results = dict[float, dict[str, list[dict]]]
Lines = dict[str, list[tuple[float, float]]]


def load_results(directory: Path) -> Results:
    """Returns the runs in SYSTEM-LOAD-RUN.json files, by ascending load and by system."""
    results = defaultdict(lambda: defaultdict(list))
    for path in sorted(directory.glob("*-*-*.json")):
        if path.stat().st_size > 0:
            system, load, _ = path.stem.split("-")
            results[float(load)][system].append(json.loads(path.read_text()))
    return dict(sorted(results.items()))


def holds_load(run: dict) -> bool:
    return run["figures"]["failed_requests"] == 0 and all(
        run["latencies"][series]["p99_ms"] <= MAX_HELD_P99_MS for series in ("query", "commit")
    )


def find_held_load(results: Results) -> float | None:
    """Returns the highest load that the peer held in any run."""
    held = [load for load, runs in results.items() if any(map(holds_load, runs["peer"]))]
    return max(held, default=None)


def extract_measures(run: dict) -> dict[str, float]:
    figures = run["figures"]
    core_count = sum(value for name, value in figures.items() if name.startswith("cores{"))
    measures = {
        f"{series} {field}": run["latencies"].get(series, {}).get(field)
        for series, field in LATENCY_ROWS
    }
    for series in ("query", "historical_query"):
        if misses := run["latencies"].get(f"{series}.cache_miss"):
            share = misses["count"] / run["latencies"][series]["count"]
            measures[f"{series} cache_miss_percent"] = 100 * share
    measures |= {name: figures.get(name) for name in FIGURE_ROWS} | {"cores": core_count}
    return {name: value for name, value in measures.items() if value is not None}


def format_ratio(numerators: list[float], denominators: list[float], pick_worst) -> str:
    """Formats the ratio of the medians, and that of the pair of runs worst for Lockstep."""
    if not numerators or not denominators or min(denominators) == 0:
        return ""
    worst = pick_worst(top / bottom for top in numerators for bottom in denominators)
    return f"{statistics.median(numerators) / statistics.median(denominators):.1f} ({worst:.1f})"


def format_comparison(load: float, runs: dict[str, list[dict]]) -> str:
    systems = [system for system in SYSTEMS if runs[system]]
    other_systems = [system for system in systems if system != "lockstep"]
    lines = [f"### Load {load:g}x", ""]
    values = defaultdict(lambda: defaultdict(list))
    for system in systems:
        held_count = sum(map(holds_load, runs[system]))
        correct_count = sum(run["correct"] for run in runs[system])
        lines.append(
            f"- {system}: {len(runs[system])} runs, {correct_count} with every answer right,"
            f" {held_count} held the load"
        )
        for run in runs[system]:
            for name, value in extract_measures(run).items():
                values[name][system].append(value)
    headings = systems + [
        "lockstep / limit" if system == "limit" else f"{system} / lockstep"
        for system in other_systems
    ]
    lines += ["", f"| Median (worst) | {' | '.join(headings)} |", "|---|" + "--:|" * len(headings)]
    for name, row in values.items():
        pick_worst = min if name == "acknowledged_commits_per_s" else max
        cells = [
            f"{statistics.median(row[system]):,.2f} ({pick_worst(row[system]):,.2f})"
            if row[system]
            else ""
            for system in systems
        ]
        for system in other_systems:
            if "percent" in name or pick_worst is min:
                cells.append("")
            elif system == "limit":
                cells.append(
                    format_ratio(row["lockstep"], row[system], max) if "query" in name else ""
                )
            else:
                cells.append(format_ratio(row[system], row["lockstep"], min))
        lines.append(f"| {name} | {' | '.join(cells)} |")
    return "\n".join(lines) + "\n"


def format_runs(results: Results) -> str:
    """Returns a CSV with one line per run."""
    rows = [
        {"system": system, "load": load, "correct": int(run["correct"])}
        | {
            name: f"{value:.4g}" if value < 1000 else round(value)
            for name, value in extract_measures(run).items()
        }
        for load, by_system in results.items()
        for system, runs in by_system.items()
        for run in runs
    ]
    text = io.StringIO()
    writer = csv.DictWriter(
        text, list(dict.fromkeys(name for row in rows for name in row)), lineterminator="\n"
    )
    writer.writeheader()
    writer.writerows(rows)
    return text.getvalue()


def format_tick(value: float) -> str:
    for unit, suffix in ((1e9, "G"), (1e6, "M"), (1e3, "k")):
        if value >= unit:
            return f"{value / unit:.3g}{suffix}"
    return f"{value:.3g}"


def compute_linear_ticks(maximum: float) -> list[float]:
    maximum = maximum if maximum > 0 else 1
    magnitude = 10 ** math.floor(math.log10(maximum / 5))
    step = next(magnitude * factor for factor in (1, 2, 5, 10) if maximum <= 5 * magnitude * factor)
    return [index * step for index in range(math.ceil(maximum / step) + 1)]


def draw_text(x: float, y: float, text: str, anchor: str, color: str = "black") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{escape(text)}</text>'


def draw_panel(title: str, x_label: str, lines: Lines, is_logarithmic: bool) -> str:
    left, right, top, bottom = 55, PANEL_WIDTH - 20, 30, PANEL_HEIGHT - 80
    x_values, y_values = zip(*(point for points in lines.values() for point in points), strict=True)
    x_ticks = compute_linear_ticks(max(x_values))
    y_ticks = compute_linear_ticks(max(y_values))
    transform = math.log10 if is_logarithmic else float
    if is_logarithmic:
        exponents = range(math.floor(transform(min(y_values))), int(transform(max(y_values))) + 2)
        y_ticks = [10.0**exponent for exponent in exponents]
    y_min, y_max = transform(y_ticks[0]), transform(y_ticks[-1])

    def scale_x(value: float) -> float:
        return round(left + (right - left) * value / x_ticks[-1], 1)

    def scale_y(value: float) -> float:
        return round(bottom - (bottom - top) * (transform(value) - y_min) / (y_max - y_min), 1)

    parts = [draw_text(left, 18, title, "start"), draw_text(right, bottom + 30, x_label, "end")]
    parts += [draw_text(scale_x(x), bottom + 15, format_tick(x), "middle") for x in x_ticks]
    for y in y_ticks:
        parts.append(f'<path d="M{left} {scale_y(y)}H{right}" stroke="#ddd"/>')
        parts.append(draw_text(left - 5, scale_y(y) + 4, format_tick(y), "end"))
    for index, (name, points) in enumerate(lines.items()):
        color = COLORS[index % len(COLORS)]
        coordinates = " ".join(f"{scale_x(x)},{scale_y(y)}" for x, y in points)
        parts.append(f'<polyline points="{coordinates}" fill="none" stroke="{color}"/>')
        x, y = left + index % 2 * 200, bottom + 44 + index // 2 * 13
        parts.append(draw_text(x, y, name, "start", color))
    return "\n".join(parts)


def write_svg(panels: list[str], path: Path, panel_height: int = PANEL_HEIGHT) -> None:
    width = PANEL_WIDTH * PANEL_COLUMN_COUNT
    height = panel_height * math.ceil(len(panels) / PANEL_COLUMN_COUNT)
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}"'
        ' font-family="sans-serif" font-size="11"><rect width="100%" height="100%" fill="white"/>'
    ]
    for index, panel in enumerate(panels):
        row, column = divmod(index, PANEL_COLUMN_COUNT)
        offset = f"{column * PANEL_WIDTH} {row * panel_height}"
        parts.append(f'<g transform="translate({offset})">\n{panel}\n</g>')
    path.write_text("\n".join(parts) + "\n</svg>\n")


def plot_load(results: Results, path: Path) -> None:
    panels = []
    for series in ("query", "commit"):
        for field in ("p50_ms", "p99_ms"):
            lines = {
                system: [
                    (
                        load,
                        statistics.median(run["latencies"][series][field] for run in runs[system]),
                    )
                    for load, runs in results.items()
                    if runs[system]
                ]
                for system in SYSTEMS
                if any(runs[system] for runs in results.values())
            }
            panels.append(draw_panel(f"{series} {field}", "load", lines, is_logarithmic=True))
    write_svg(panels, path)


def draw_bars(title: str, bars: dict[str, list[float]]) -> str:
    """Draws each median as a bar, with a line to its maximum."""
    left, width, spacing = 120, PANEL_WIDTH - 190, (BAR_PANEL_HEIGHT - 30) // len(bars)
    scale = width / max(map(max, bars.values()))
    parts = [draw_text(left, 18, title, "start")]
    for index, (name, values) in enumerate(bars.items()):
        median, y = statistics.median(values), 45 + index * spacing
        end = round(left + scale * max(values), 1)
        parts += [
            draw_text(left - 5, y + 4, name, "end"),
            f'<path d="M{left} {y}H{end}" stroke="black"/>',
            f'<path d="M{left} {y}h{scale * median:.1f}" stroke="{COLORS[index]}"'
            ' stroke-width="18"/>',
            draw_text(end + 5, y + 4, format_tick(median), "start"),
        ]
    return "\n".join(parts)


def plot_queries(results: Results, path: Path) -> None:
    runs = results[max(results)]
    panels = [
        draw_bars(
            f"Query {percentile} in ms: median run, and a line to the worst",
            {
                label: [run["latencies"]["query"][f"{percentile}_ms"] for run in runs[system]]
                for system, label in SYSTEMS.items()
                if runs[system]
            },
        )
        for percentile in ("p99", "p50")
    ]
    write_svg(panels, path, BAR_PANEL_HEIGHT)


def plot_series(csv_path: Path, path: Path, patterns: list[str]) -> None:
    series = defaultdict(list)
    with csv_path.open(newline="") as file:
        for row in csv.DictReader(file):
            if float(row["elapsed_s"]) > 0:
                series[row["series"]].append((float(row["elapsed_s"]) / 60, float(row["value"])))
    panels = []
    for pattern in patterns:
        lines = {name: points for name, points in series.items() if re.fullmatch(pattern, name)}
        if lines:
            title = ", ".join(sorted({name.partition("{")[0] for name in lines}))
            # One stall would flatten every other latency on a linear axis.
            panels.append(draw_panel(title, "minutes", lines, is_logarithmic=title.endswith("_ms")))
        else:
            print(f"no series in {csv_path} matches {pattern}", file=sys.stderr)
    write_svg(panels, path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    for name, description in (
        ("compare", "print a table per load; exit with 1 if any answer was wrong"),
        ("runs", "print a CSV with one line per run"),
        ("held-load", "print the highest load that the peer held"),
        ("plot-load", "plot latency against load"),
        ("plot-queries", "plot each system's query latency at the highest load"),
        ("plot-series", "plot a time series, with one panel per pattern of series names"),
    ):
        command = commands.add_parser(name, help=description)
        command.add_argument("input", type=Path, help="the results directory, or the CSV file")
        if name.startswith("plot"):
            command.add_argument("svg", type=Path)
    commands.choices["plot-series"].add_argument("patterns", nargs="*", default=DEFAULT_PANELS)
    arguments = parser.parse_args()
    if arguments.command == "plot-series":
        plot_series(arguments.input, arguments.svg, arguments.patterns)
        return
    results = load_results(arguments.input)
    if not results:
        parser.error(f"{arguments.input} has no results")
    if arguments.command == "plot-load":
        plot_load(results, arguments.svg)
    elif arguments.command == "plot-queries":
        plot_queries(results, arguments.svg)
    elif arguments.command == "runs":
        print(format_runs(results), end="")
    elif arguments.command == "held-load":
        held_load = find_held_load(results)
        print("" if held_load is None else f"{held_load:g}")
    else:
        print("\n".join(format_comparison(load, runs) for load, runs in reversed(results.items())))
        all_runs = [
            run for by_system in results.values() for runs in by_system.values() for run in runs
        ]
        sys.exit(0 if all(run["correct"] for run in all_runs) else 1)


if __name__ == "__main__":
    main()
