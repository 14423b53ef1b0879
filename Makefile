# `make demo` and `make test` do all their own set-up on Debian: system packages with apt, the rest in .venv.

PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
PIP := $(BIN)/python -m pip install --quiet --disable-pip-version-check
# Workers for that many eighths of the cores.
workers = $(shell echo $$((($$(nproc) * $(1) + 7) / 8)))
PYTEST := $(BIN)/python -m pytest -q --dist worksteal --durations=15 $(PYTEST_ARGS)
# The oldest Python that we allow, the newest that there is, and the first whose headers take None for immortal.
# They come from conda-forge.
OLDEST := 3.11
NEWEST := 3.15
IMMORTAL := 3.12
FREE_THREADED := 3.14
CONDA := micromamba create --yes --quiet --override-channels --channel conda-forge --prefix
SOURCES := pyproject.toml setup.py $(shell find src -name '*.[ch]')
PACKAGED := pyproject.toml setup.py MANIFEST.in README.md $(shell find src/exactmerge -type f ! -name '*.so' ! -name '*.pyc')
FIRST :=
ALSO :=
# Each is a program that the tests run, and its Debian package.
TEST_PROGRAMS := etcd:etcd-server etcdctl:etcd-client nginx:nginx-light haproxy:haproxy chromium:chromium \
	nft:nftables ip:iproute2 curl:curl git:git mkfs.xfs:xfsprogs promtool:prometheus
# Debian lacks these, so they come from conda-forge.
TEST_TOOLS := minio-server kubernetes-helm
# With what they need besides the dev extra. OLDER has the libraries of a site that is still on transformers 4.
DEEPSPEED := deepspeed einops hjson msgpack ninja py-cpuinfo
OLDER := transformers==4.57.6 peft==0.18.1 accelerate==1.12.0 huggingface_hub==0.36.0 tokenizers==0.22.2 \
	requests charset_normalizer certifi urllib3
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
APT := $(SUDO) apt-get update -qq && $(SUDO) env DEBIAN_FRONTEND=noninteractive \
	apt-get install -qq -y --no-install-recommends

export PATH := $(abspath $(BIN)):$(PATH):/usr/sbin:/sbin
# The tests start thousands of processes. Each would otherwise compile the source again, and spin a thread on every core.
unexport PYTHONDONTWRITEBYTECODE
export OPENBLAS_THREAD_TIMEOUT := 4
export OMP_WAIT_POLICY := passive

.PHONY: demo check test test-real test-simulated test-setup lint dist test-wheel test-wheel-on-newest test-wheels-on-oldest \
	test-free-threaded test-newer-etcd test-sanitized test-image test-kubernetes check-alone check-seeds clean test-programs

demo: $(VENV)/.installed
	$(BIN)/exactmerge demo

# The quick gate: the linters, the tests that need no cluster, and a few simulated seeds.
check: $(VENV)/.installed-for-tests
	$(MAKE) --jobs --keep-going --output-sync --no-print-directory lint check-alone check-seeds

check-alone: $(VENV)/.installed-for-tests
	$(PYTEST) -n $(call workers,6) $(addprefix tests/,arithmetic checkpoints codec flow formats rounds) \
		$(addprefix tests/test_,journal.py known_issues.py layers.py)

check-seeds: $(VENV)/.installed-for-tests
	$(BIN)/python -m tests.simulation seeds --count 4 --folds --processes $(call workers,1)

# .ci/run adds checks: those of FIRST end before any real cluster starts, and those of ALSO run beside the clusters.
test:
	$(MAKE) --jobs --keep-going --output-sync --no-print-directory test-real test-simulated $(ALSO)

test-setup: test-programs build/tools/.installed $(VENV)/.installed-for-tests build/.libraries

test-real: test-setup $(FIRST)
	$(PYTEST) -n $(call workers,5) --ignore=tests/simulation

# The simulator has its own clock, so no delay changes its results. It gets the cores that the real clusters leave idle.
test-simulated: test-setup
	chrt --idle 0 $(PYTEST) -n $(call workers,3) tests/simulation

# Debian 12 has etcd 3.4, and its successor 3.5.
test-newer-etcd: test-setup $(FIRST)
	tests/fetch_etcd.sh trixie build/etcd
	PATH=$(abspath build/etcd/usr/bin):$$PATH $(PYTEST) -n $(call workers,1) tests/ledger

# These two need root, and are not part of .ci/run. docs/kubernetes.md says what they cover.
test-image: TEST_PROGRAMS += buildah:buildah debootstrap:debootstrap runc:runc
test-image: test-setup
	tests/platform/build_image.sh build/image
	unshare --net --mount $(PYTEST) tests/platform/try_image.py

test-kubernetes: test-setup
	test -x build/kubernetes/bin/kubectl || $(CONDA) $(abspath build/kubernetes) kubernetes-server=1.34 kubernetes-client=1.34
	unshare --net --mount $(PYTEST) tests/platform/try_kubernetes.py

lint: $(VENV)/.installed-for-tests
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

# The wheel is built from the sdist, which shows that the sdist is whole. It leaves OpenSSL to the system, which updates it.
# auditwheel refuses a module that does not name its C library, and the linker leaves that out where no call needs it.
dist: dist/.built
dist/.built: export PATH := $(abspath build/packaging/bin):$(PATH)
dist/.built: $(VENV)/.made $(PACKAGED)
	$(PYTHON) -m venv build/packaging
	build/packaging/bin/python -m pip install --quiet auditwheel build patchelf
	rm -rf dist
	LDFLAGS=-Wl,--no-as-needed build/packaging/bin/python -m build
	build/packaging/bin/auditwheel repair --exclude 'libssl.so.*' --exclude 'libcrypto.so.*' --wheel-dir dist dist/*-linux_*.whl
	rm dist/*-linux_*.whl
	@touch $@

# One wheel serves every Python, so wheels are used across versions both ways. Debian 12's Python builds dist/.
test-wheel: test-wheel-on-newest test-wheels-on-oldest test-free-threaded

test-wheel-on-newest: build/.pythons test-setup dist
	tests/try_wheel.sh build/python$(NEWEST)/bin/python dist/*.whl

test-wheels-on-oldest: build/.pythons test-setup dist
	rm -rf build/wheels
	printf '%s\n' $(IMMORTAL) $(NEWEST) | xargs -P 2 -I VERSION env build/pythonVERSION/bin/python -m pip wheel --quiet \
		--no-deps --no-cache-dir --wheel-dir build/wheels/VERSION dist/*.tar.gz
	tests/try_wheel.sh build/python$(OLDEST)/bin/python build/wheels/*/*.whl

# One import that does not declare itself safe would turn the GIL back on, with only a warning.
test-free-threaded: build/.pythons test-setup dist
	build/free/bin/python -m pip install --quiet --no-cache-dir dist/*.tar.gz
	build/free/bin/python -I -c 'import sys, exactmerge.server.node.main; sys.exit(sys._is_gil_enabled())'
	cd build/free && bin/python -I -m exactmerge demo

# Without micromamba, the tests that need these are skipped, and say so.
build/tools/.installed:
	@if command -v micromamba >/dev/null; then rm -rf $(@D) && $(CONDA) $(abspath $(@D)) $(TEST_TOOLS) && touch $@; \
	else echo >&2 "micromamba is not on PATH, so the tests that need $(TEST_TOOLS) will be skipped."; fi

# Only the verifier's tests get these. DeepSpeed would make each import of a model slower, and print to its output.
build/.libraries: $(VENV)/.installed-for-tests
	rm -rf build/deepspeed build/older
	$(PIP) --no-deps --target build/deepspeed $(DEEPSPEED)
	$(PIP) --no-deps --no-compile --target build/older $(OLDER)
	@touch $@

build/.pythons:
	@command -v micromamba >/dev/null || { echo >&2 "test-wheel needs micromamba, to get other Pythons from conda-forge." \
		"Debian 12 has no package of it: put its program on PATH, and run this again."; exit 1; }
	for version in $(OLDEST) $(IMMORTAL) $(NEWEST); do $(CONDA) $(abspath build)/python$$version python=$$version pip || exit; done
	$(CONDA) $(abspath build/free) python-freethreading=$(FREE_THREADED) pip
	@touch $@

# The tests of the native modules, on a build that stops at a bad access or undefined behaviour. Python itself leaks.
test-sanitized: build/sanitized/.built $(VENV)/.installed-for-tests
	LD_PRELOAD="$$(gcc -print-file-name=libasan.so) $$(gcc -print-file-name=libstdc++.so.6)" ASAN_OPTIONS=detect_leaks=0 \
		PYTHONMALLOC=malloc PYTHONPATH=$(abspath build/sanitized) \
		$(PYTEST) -n $(call workers,3) --capture=sys tests/arithmetic tests/codec tests/wire tests/store/test_batch.py

build/sanitized/.built: dist/.built
	rm -rf $(@D)
	CFLAGS='-g -fsanitize=address,undefined -fno-sanitize-recover=all' LDFLAGS=-fsanitize=address,undefined \
		build/packaging/bin/python -m pip install --quiet --no-deps --no-cache-dir --target $(@D) dist/*.tar.gz
	@touch $@

clean:
	rm -rf $(VENV) build dist src/*.egg-info
	find src -name '*.so' -delete

# After the environment, since only one apt can run at a time.
test-programs: | $(VENV)/.made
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
# pip would compile on one core. It too passes over the few files that are written for other Pythons.
$(VENV)/.installed-for-tests: $(VENV)/.made $(SOURCES)
	$(PIP) --no-compile torch==2.13.0
	$(PIP) --no-compile --editable '.[train,dev]'
	$(BIN)/python -m compileall -qq -j 0 $(VENV)/lib || true
	@touch $@ $(VENV)/.installed
