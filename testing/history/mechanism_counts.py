"""Counts how often the mechanisms ran that only some loads reach."""

from collections import Counter

from http_api import HttpApi, create_request

COUNTER_NAMES = [
    "seal_steps",
    "tier_merges",
    "outlier_files",
    "deletion_vectors",
    "page_selections",
    "key_index_lookups",
    "recent_key_lookups",
    "adoption_steps",
    "resident_scans",
    "resident_view_scans",
    "shard_scans",
    "fragments",
    "shard_fragments",
]


def _fetch_metrics(api: HttpApi, url: str) -> dict[str, float]:
    """Returns the samples of one node, or none if it does not answer."""
    response = HttpApi([url], api.token).send_once(create_request("GET", "/metrics"))
    lines = response.content.decode().splitlines() if response.status == 200 else []
    samples = [line.rpartition(" ") for line in lines if line.startswith("lockstep_")]
    return {name.removeprefix("lockstep_"): float(value) for name, _, value in samples}


class MechanismCounts:
    """The totals are lower bounds, because a restart resets a node's counters."""

    def __init__(self, api: HttpApi) -> None:
        self._api = api
        self._last_values: Counter[tuple[str, str]] = Counter()
        self.totals = dict.fromkeys(COUNTER_NAMES, 0)

    def read_nodes(self) -> None:
        for url in self._api.urls:
            metrics = _fetch_metrics(self._api, url)
            for name in COUNTER_NAMES if metrics else []:
                value, last_value = int(metrics[f"{name}_total"]), self._last_values[url, name]
                self.totals[name] += value - last_value if value >= last_value else value
                self._last_values[url, name] = value
