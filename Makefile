PYTHON ?= python3
BIN := .venv/bin
# Arguments for `padsum demo` and for pytest, such as: make test ARGS="tests/masking -x"
ARGS ?=
PIP_INSTALL := $(BIN)/pip install --quiet --disable-pip-version-check --constraint requirements.lock

.PHONY: install install-dev demo test lint format lock clean

install: .venv/installed
	@$(BIN)/python -m compileall -q src
	@$(BIN)/padsum install-etcd

install-dev: install .venv/installed-dev

demo: install
	$(BIN)/padsum demo $(ARGS)

test: install-dev
	OPENBLAS_NUM_THREADS=1 OMP_NUM_THREADS=1 $(BIN)/pytest --numprocesses=$$(nproc) --maxprocesses=12 --dist=loadfile $(ARGS)

lint: install-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

format: install-dev
	$(BIN)/ruff check --fix .
	$(BIN)/ruff format .

# Keeps the pinned versions that still fit pyproject.toml. ARGS=--upgrade takes the newest.
lock: install-dev
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --all-extras --no-annotate --no-header \
		pyproject.toml --output-file requirements.lock $(ARGS)

clean:
	rm -rf .venv .mypy_cache .ruff_cache .pytest_cache .hypothesis .import_linter_cache build dist

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("padsum needs Python 3.11 or later: make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml requirements.lock | $(BIN)/pip
	$(PIP_INSTALL) --editable .
	@touch $@

.venv/installed-dev: .venv/installed
	$(PIP_INSTALL) --editable '.[dev]'
	@touch $@
