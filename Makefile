# `make demo` and `make test` do all their own set-up on Debian: system packages with apt, the rest in .venv.

PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
PIP := $(BIN)/python -m pip install --quiet --disable-pip-version-check
# Most tests start a cluster of three nodes.
WORKERS ?= $(shell cores=$$(nproc); echo $$((cores < 3 ? 1 : cores / 3)))
# The oldest Python that we allow, the newest that there is, and the first whose headers take None for immortal.
# They come from conda-forge.
OLDEST := 3.11
NEWEST := 3.15
IMMORTAL := 3.12
FREE_THREADED := 3.14
SOURCES := pyproject.toml setup.py $(shell find src -name '*.[ch]')
# Each is a program that the tests run, and its Debian package.
TEST_PROGRAMS := etcd:etcd-server etcdctl:etcd-client nginx:nginx-light haproxy:haproxy chromium:chromium \
	nft:nftables ip:iproute2 curl:curl git:git
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
APT := $(SUDO) apt-get update -qq && $(SUDO) env DEBIAN_FRONTEND=noninteractive \
	apt-get install -qq -y --no-install-recommends

export PATH := $(abspath $(BIN)):$(PATH):/usr/sbin:/sbin

.PHONY: demo test lint dist test-wheel test-free-threaded test-sanitized clean test-programs

demo: $(VENV)/.installed
	$(BIN)/exactmerge demo

test: test-programs $(VENV)/.installed-for-tests
	$(BIN)/python -m pytest -n $(WORKERS) --dist worksteal $(PYTEST_ARGS)

lint: $(VENV)/.installed-for-tests
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

# The wheel is built from the sdist, which shows that the sdist is whole. It leaves OpenSSL to the system, which updates it.
# auditwheel refuses a module that does not name its C library, and the linker leaves that out where no call needs it.
dist: $(VENV)/.installed
	$(PIP) auditwheel build patchelf
	rm -rf dist
	LDFLAGS=-Wl,--no-as-needed $(BIN)/python -m build
	$(BIN)/auditwheel repair --exclude 'libssl.so.*' --exclude 'libcrypto.so.*' --wheel-dir dist dist/*-linux_*.whl
	rm dist/*-linux_*.whl

# One wheel serves every Python, so wheels are used across versions both ways. Debian 12's Python builds dist/.
test-wheel: $(foreach version,$(OLDEST) $(IMMORTAL) $(NEWEST),build/python$(version)/bin/python) test-programs dist test-free-threaded
	rm -rf build/wheels
	printf '%s\n' $(IMMORTAL) $(NEWEST) | xargs -P 2 -I VERSION env build/pythonVERSION/bin/python -m pip wheel --quiet \
		--no-deps --no-cache-dir --wheel-dir build/wheels/VERSION dist/*.tar.gz
	tests/try_wheel.sh build/python$(NEWEST)/bin/python dist/*.whl
	tests/try_wheel.sh build/python$(OLDEST)/bin/python build/wheels/*/*.whl

# One import that does not declare itself safe would turn the GIL back on, with only a warning.
test-free-threaded: dist
	micromamba create --yes --quiet --prefix $(abspath build/free) --override-channels --channel conda-forge \
		python-freethreading=$(FREE_THREADED) pip
	build/free/bin/python -m pip install --quiet --no-cache-dir dist/*.tar.gz
	build/free/bin/python -I -c 'import sys, exactmerge.server.node.main; sys.exit(sys._is_gil_enabled())'
	cd build/free && bin/python -I -m exactmerge demo

build/python%/bin/python:
	@command -v micromamba >/dev/null || { echo >&2 "test-wheel needs micromamba, to get Python $* from conda-forge." \
		"Debian 12 has no package of it: put its program on PATH, and run this again."; exit 1; }
	micromamba create --yes --quiet --prefix $(abspath build/python$*) --override-channels --channel conda-forge python=$* pip

# The tests of the native modules, on a build that stops at a bad access or undefined behaviour. Python itself leaks.
test-sanitized: dist $(VENV)/.installed-for-tests
	rm -rf build/sanitized
	CFLAGS='-g -fsanitize=address,undefined -fno-sanitize-recover=all' LDFLAGS=-fsanitize=address,undefined \
		$(PIP) --no-deps --no-cache-dir --target build/sanitized dist/*.tar.gz
	LD_PRELOAD="$$(gcc -print-file-name=libasan.so) $$(gcc -print-file-name=libstdc++.so.6)" ASAN_OPTIONS=detect_leaks=0 \
		PYTHONMALLOC=malloc PYTHONPATH=$(abspath build/sanitized) \
		$(BIN)/python -m pytest -n $(WORKERS) --capture=sys tests/arithmetic tests/codec tests/wire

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
