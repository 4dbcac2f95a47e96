# Sourced by the test scripts.
# shellcheck shell=bash

# Creates an environment in directory $1 with the packages $4..., unless it already has them. If
# micromamba is on the PATH, it installs them and the space-separated packages $2. Otherwise pip
# installs them and the space-separated packages $3.
install_python_packages() {
  local directory=$1 packages=("${@:4}") conda_packages pip_packages
  read -r -a conda_packages <<<"$2 ${packages[*]}"
  read -r -a pip_packages <<<"$3 ${packages[*]}"
  [[ $(cat "$directory/installed" 2>/dev/null) != "${packages[*]}" ]] || return 0
  rm -rf "$directory"
  if command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$directory" --channel conda-forge "${conda_packages[@]}"
  else
    python3 -m venv "$directory"
    "$directory/bin/pip" install --quiet --disable-pip-version-check "${pip_packages[@]}"
  fi
  echo "${packages[*]}" >"$directory/installed"
}

# Creates the environment of test-python and test-postgresql in directory $1.
install_test_tools() {
  install_python_packages "$1" "python=3.12 postgresql" psycopg-binary \
    "hatchling>=1.27" "mypy>=1.15" "pandas>=2" "psycopg>=3.2" "pyarrow>=16" "pytest>=8" "ruff>=0.12"
}
