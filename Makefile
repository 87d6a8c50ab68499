PYTHON ?= python3
BIN := .venv/bin
# Arguments for `padsum demo` and for pytest, such as: make test ARGS="tests/masking -x"
ARGS ?=

.PHONY: install install-dev demo test lint format clean

install: .venv/installed
	@$(BIN)/padsum install-etcd

install-dev: install .venv/installed-dev

demo: install
	$(BIN)/padsum demo $(ARGS)

test: install-dev
	OPENBLAS_NUM_THREADS=1 $(BIN)/pytest --numprocesses=$$(nproc) --maxprocesses=8 --dist=loadfile $(ARGS)

lint: install-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

format: install-dev
	$(BIN)/ruff check --fix .
	$(BIN)/ruff format .

clean:
	rm -rf .venv .mypy_cache .ruff_cache .pytest_cache .hypothesis .import_linter_cache build dist

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("padsum needs Python 3.11 or later: make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable .
	@touch $@

.venv/installed-dev: .venv/installed
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev]'
	@touch $@
