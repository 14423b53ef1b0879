# `make demo` and `make test` do all their own set-up on Debian: system packages with apt, the rest in .venv.

PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
PIP := $(BIN)/python -m pip install --quiet --disable-pip-version-check
# Most tests start a cluster of three nodes.
WORKERS ?= $(shell cores=$$(nproc); echo $$((cores < 3 ? 1 : cores / 3)))
SOURCES := pyproject.toml setup.py $(shell find src -name '*.[ch]')
# Each is a program that the tests run, and its Debian package.
TEST_PROGRAMS := etcd:etcd-server etcdctl:etcd-client nginx:nginx-light haproxy:haproxy chromium:chromium \
	nft:nftables ip:iproute2 curl:curl git:git
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
APT := $(SUDO) apt-get update -qq && $(SUDO) env DEBIAN_FRONTEND=noninteractive \
	apt-get install -qq -y --no-install-recommends

export PATH := $(abspath $(BIN)):$(PATH):/usr/sbin:/sbin

.PHONY: demo test lint dist clean test-programs

demo: $(VENV)/.installed
	$(BIN)/exactmerge demo

test: test-programs $(VENV)/.installed-for-tests
	$(BIN)/python -m pytest -n $(WORKERS) $(PYTEST_ARGS)

lint: $(VENV)/.installed-for-tests
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

# The wheel is built from the sdist, which shows that the sdist is whole.
dist: $(VENV)/.installed
	$(PIP) build
	$(BIN)/python -m build

clean:
	rm -rf $(VENV) build dist src/*.egg-info
	find src -name '*.so' -delete

test-programs:
	@missing=$$(for pair in $(TEST_PROGRAMS); do command -v $${pair%:*} >/dev/null || echo $${pair#*:}; done); \
	[ -z "$$missing" ] || { echo Installing $$missing; $(APT) $$missing; }

$(VENV)/.made:
	@include=$$($(PYTHON) -c 'import ensurepip, sysconfig; print(sysconfig.get_path("include"))' 2>/dev/null) \
	&& printf '#include <%s.h>\n' Python openssl/ssl | gcc -E -I"$$include" - >/dev/null 2>&1 \
	|| { echo Installing Python, a C compiler and OpenSSL; \
	$(APT) ca-certificates gcc libc6-dev libssl-dev python3-dev python3-venv; }
	$(PYTHON) -m venv $(VENV)
	@touch $@

$(VENV)/.installed: $(VENV)/.made $(SOURCES)
	$(PIP) --editable .
	@touch $@

# torch goes first, so that the extras find it and do not choose a release of their own.
$(VENV)/.installed-for-tests: $(VENV)/.made $(SOURCES)
	$(PIP) torch==2.13.0
	$(PIP) --editable '.[train,dev]'
	@touch $@ $(VENV)/.installed
