# Entry points. Each installs the Debian packages that it lacks.

PYTHON := /usr/bin/python3
FUZZ_SECONDS ?= 60

.PHONY: build profile deb demo test test-quick lint format fuzz test-sanitizers test-cluster-sanitizers acceptance clean test-dependencies

# build/release/bin/wintrail and wintrail-bench
build:
	@scripts/install-dependencies
	@scripts/build release wintrail wintrail-bench

# Renews cmake/wintrail.profdata, which guides the compiler. Run it before a release.
profile: build test-dependencies
	@scripts/build profile wintrail
	@tools/compare/train_profile.py cmake/wintrail.profdata --bin-directory build/profile/bin

# build/release/package/wintrail_<version>_<architecture>.deb
deb: build
	@cpack --config build/release/CPackConfig.cmake

# With KEEP=1, its cluster runs on for docs/tutorial.md.
demo: build
	@tools/demo

# Builds everything, lints it, and runs the unit, simulation, cluster, client and browser tests.
test: test-dependencies
	@scripts/build release
	@$(PYTHON) scripts/run_tests.py --lint release

# Only the unit tests and the simulator.
test-quick: test-dependencies
	@scripts/build release quick-tests
	@$(PYTHON) scripts/run_tests.py --quick release

lint: test-dependencies
	@scripts/build release
	@scripts/lint

format: test-dependencies
	@scripts/lint reformat

# Runs each fuzz target for FUZZ_SECONDS.
fuzz: test-dependencies
	@scripts/build fuzz
	@scripts/fuzz $(FUZZ_SECONDS)

# The C++ tests under AddressSanitizer with UndefinedBehaviorSanitizer, and under ThreadSanitizer.
test-sanitizers: test-dependencies
	@scripts/build asan
	@scripts/build tsan
	@$(PYTHON) scripts/run_tests.py --no-pytest asan tsan

# The cluster and fault tests against server processes that are built with the same sanitizers.
test-cluster-sanitizers: test-dependencies
	@scripts/build asan wintrail wintrail-bench
	@scripts/build tsan wintrail wintrail-bench
	@$(PYTHON) scripts/run_tests.py --cluster-only asan tsan

# The black-box check of docs/internals/promises.md. Needs root, for namespaces and loop devices.
acceptance: test-dependencies deb
	@PYTHONPATH=tools $(PYTHON) -m acceptance run --binary build/release/bin/wintrail --output-directory build/acceptance
	@PYTHONPATH=tools $(PYTHON) -m acceptance mutate build/acceptance/cut_power_everywhere/record.ndjson

clean:
	rm -rf build

test-dependencies:
	@scripts/install-dependencies test
