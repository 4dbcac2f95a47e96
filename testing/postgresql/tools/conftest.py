"""One cluster for all tests, and a new dataset for each."""

import uuid
from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path

import psycopg
import pytest

from differential.servers import Node, read_nodes, start_lockstep
from tools.support import ROOT_DIRECTORY


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--cluster", type=Path, help="absolute directory of a running 3-node cluster")
    parser.addoption("--refreshes", type=int, default=10_000, help="per selector, with node kills")


@pytest.fixture(scope="session")
def cluster_directory(pytestconfig: pytest.Config) -> Iterator[Path]:
    running_directory = pytestconfig.getoption("cluster")
    with nullcontext(running_directory) if running_directory else start_lockstep(3) as directory:
        yield directory


@pytest.fixture
def node(cluster_directory: Path) -> Node:
    return read_nodes(cluster_directory)[0]


@pytest.fixture
def dataset(node: Node) -> str:
    """Creates the tables of the fleet example, with distances that add up to 600."""
    name = f"fleet_{uuid.uuid4().hex[:12]}"
    script = (
        (ROOT_DIRECTORY / "examples/fleet/schema.sql").read_text()
        + """
        INSERT INTO fleet.vehicles (vehicle_id, depot) VALUES (7, 'North'), (8, 'South');
        INSERT INTO fleet.events (event_time, vehicle_id, distance_m) VALUES
          ('2027-01-07 08:00', 7, 100), ('2027-01-07 09:00', 7, 200), ('2027-01-07 09:30', 8, 300)
        """
    )
    with psycopg.connect(node.uri) as connection:
        connection.execute(script.replace("fleet", name))
    return name
