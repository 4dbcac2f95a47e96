"""Runs the examples of the README and the manual against real clusters.

A code block is run if its info string is "LANGUAGE tested". A following "text output" block is its
expected standard output. The blocks of a page run in order, and shell blocks share their variables.
"""

import os
import re
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[3]
README = ROOT / "README.md"
GETTING_STARTED = ROOT / "docs" / "start" / "getting-started.md"
COMMAND_TIMEOUT_S = 600
EXAMPLE_PATTERN = re.compile(
    r"^```(?P<language>\w+) tested\n(?P<code>.*?)^```\n(\n```text output\n(?P<output>.*?)^```$)?",
    re.MULTILINE | re.DOTALL,
)


@dataclass(frozen=True)
class Example:
    language: str
    code: str
    expected_output: str | None


def read_examples(page: Path) -> list[Example]:
    return [
        Example(match["language"], match["code"], match["output"])
        for match in EXAMPLE_PATTERN.finditer(page.read_text())
    ]


class Terminal:
    """A working directory that looks like the source tree, and a shell's exported variables."""

    def __init__(self, directory: Path) -> None:
        for name in ("bin", "examples"):
            (directory / name).symlink_to(ROOT / name)
        self._directory = directory
        self._environment = {**os.environ, "PYTHONPATH": str(ROOT / "clients/python/src")}

    def run_page(self, page: Path) -> None:
        examples = read_examples(page)
        assert examples, f"{page} has no tested example"
        # A Python block may use the names of earlier blocks, so a page's blocks are one program.
        python_blocks = [example for example in examples if example.language == "python"]
        examples = [example for example in examples if example.language != "python"]
        if python_blocks:
            code = "".join(block.code for block in python_blocks)
            output = "".join(block.expected_output or "" for block in python_blocks)
            examples.append(Example("python", code, output))
        for example in examples:
            output = self._run_example(example)
            if example.expected_output is not None:
                assert output == example.expected_output, example.code

    def run_shell(self, script: str) -> str:
        output = self._run_command("bash", "-euo", "pipefail", "-c", script + "\nenv -0 >.env")
        entries = (self._directory / ".env").read_text().split("\0")
        self._environment = dict(entry.split("=", 1) for entry in entries if entry)
        return output

    def stop_clusters(self) -> None:
        for cluster in self._directory.glob("*/settings.json"):
            self._run_command("bin/lockstep", "cluster", "down", "--dir", str(cluster.parent))

    def _run_example(self, example: Example) -> str:
        match example.language:
            case "sh":
                return self.run_shell(example.code)
            case "python":
                return self._run_command(sys.executable, "-c", example.code)
            case "sql":
                return self._run_command("bin/lockstep", "sql", "--dir", "D", example.code)
            case "java":
                (self._directory / "Example.java").write_text(example.code)
                return self.run_shell(
                    'source bin/find-jdk.sh; "$JAVA_HOME/bin/java" '
                    '-cp "bin/../.tools/runtime/lib/*" Example.java'
                )
        raise ValueError(f"cannot run an example in language {example.language!r}")

    def _run_command(self, *command: str) -> str:
        result = subprocess.run(
            command,
            cwd=self._directory,
            env=self._environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_S,
        )
        assert result.returncode == 0, f"{command[-1]}\n{result.stdout}\n{result.stderr}"
        return result.stdout


@pytest.fixture
def terminal(tmp_path: Path) -> Iterator[Terminal]:
    terminal = Terminal(tmp_path)
    yield terminal
    terminal.stop_clusters()


def test_demo_finds_no_wrong_answer(terminal: Terminal) -> None:
    assert "Killing node-" in terminal.run_shell("bin/lockstep demo")


def test_readme(terminal: Terminal) -> None:
    terminal.run_page(README)


class TestManual:
    """The other pages continue from the cluster and the tables of the first one."""

    @staticmethod
    @pytest.fixture(scope="class")
    def terminal(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Terminal]:
        terminal = Terminal(tmp_path_factory.mktemp("manual"))
        try:
            terminal.run_page(GETTING_STARTED)
            yield terminal
        finally:
            terminal.stop_clusters()

    @pytest.mark.parametrize(
        "page",
        [
            pytest.param(page, id=page.name)
            for page in sorted(ROOT.glob("docs/**/*.md"), key=lambda page: page.name)
            if page != GETTING_STARTED and read_examples(page)
        ],
    )
    def test_page(self, terminal: Terminal, page: Path) -> None:
        terminal.run_page(page)


def read_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_valid_link(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in read_anchors(target))


def test_links_name_existing_files_and_headings() -> None:
    broken_links = [
        f"{page.name}: {link}"
        for page in (*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("testing/*/*.md"))
        for link in re.findall(r"\]\((?!https?:)([^)]+)", page.read_text())
        if not is_valid_link(page, link)
    ]
    assert broken_links == []
