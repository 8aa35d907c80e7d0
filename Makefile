# Each target installs the Debian packages that it needs and that are missing.
BUILD_DIR ?= build
FUZZ_SECONDS ?= 60
SANITIZERS ?= address,undefined thread

.PHONY: build demo demo-connectors test test-faults test-known-issues test-upgrade lint fuzz sanitize model-check compare profile package test-package install clean help
.NOTPARALLEL:

build: ## Build the optimized programs in build/bin/
	@scripts/install-packages.sh build
	@scripts/build.sh $(BUILD_DIR) all -DFIRMDB_BUILD_TESTS=OFF

demo: ## Run a storm on a cluster sized to this machine
	@scripts/install-packages.sh build
	@scripts/build.sh $(BUILD_DIR) 'firmdb firmdb-bench' -DFIRMDB_BUILD_TESTS=OFF
	@scripts/demo.sh $(BUILD_DIR)/bin bench/workloads

demo-connectors: ## Run simulated phasor units through to MQTT commands; DEMO_ARGS=--help lists options
	@scripts/install-packages.sh build connectors
	@scripts/build.sh $(BUILD_DIR) firmdb -DFIRMDB_BUILD_TESTS=OFF
	@examples/connectors/run_demo.py --firmdb $(BUILD_DIR)/bin/firmdb $(DEMO_ARGS)

test: ## Run the tests; CTEST_ARGS='-R regex' selects some
	@scripts/install-packages.sh build test
	@scripts/build.sh $(BUILD_DIR) all -DFIRMDB_BUILD_TESTS=ON
	@scripts/test.sh $(BUILD_DIR) $(CTEST_ARGS)

test-faults: ## Run the fault tests in tests/repro as root; FAULT_ARGS='rules_*' selects some
	@scripts/install-packages.sh build test faults
	@scripts/build.sh $(BUILD_DIR) all
	@set -f; tests/repro/run_all.py --build $(BUILD_DIR) $(FAULT_ARGS)

test-known-issues: ## Check that each known issue still shows, as root
	@$(MAKE) --no-print-directory test-faults FAULT_ARGS=--known-issues

test-upgrade: ## Upgrade and revert a running cluster of the previous release
	@scripts/install-packages.sh build test
	@scripts/build.sh $(BUILD_DIR) 'firmdb firmdb_python'
	@tests/upgrade/run-mixed-cluster.sh $(BUILD_DIR)

lint: ## Check formatting, and run clang-tidy, ruff, mypy and shellcheck
	@scripts/install-packages.sh build test lint
	@scripts/lint.sh $(BUILD_DIR)/lint

fuzz: ## Run each fuzzer for FUZZ_SECONDS
	@scripts/install-packages.sh build test sanitize
	@scripts/fuzz.sh $(BUILD_DIR)/fuzz $(FUZZ_SECONDS)

sanitize: ## Run the tests under each of SANITIZERS
	@scripts/install-packages.sh build test sanitize
	@set -e; for sanitizers in $(SANITIZERS); do \
	  directory=$(BUILD_DIR)/sanitize-$${sanitizers%%,*}; \
	  scripts/build.sh $$directory all -DFIRMDB_SANITIZERS=$$sanitizers; \
	  scripts/test.sh $$directory $(CTEST_ARGS); \
	done

model-check: ## Check the protocol models with Spin
	@scripts/install-packages.sh model-check
	@spec/run.sh

compare: ## Benchmark FirmDB beside PostgreSQL; COMPARE_ARGS='--only firmdb' runs one side
	@scripts/install-packages.sh build compare
	@scripts/build.sh $(BUILD_DIR) all -DFIRMDB_BUILD_TESTS=OFF
	@bench/postgres/compare.py --bin $(BUILD_DIR)/bin --results $(BUILD_DIR)/comparison.json $(COMPARE_ARGS)

profile: ## Record a new optimization profile after changes to the hot paths
	@scripts/install-packages.sh build sanitize
	@scripts/profile.sh $(BUILD_DIR)/profile

package: build ## Build the Debian package in dist/
	@scripts/install-packages.sh package
	@cpack --config $(BUILD_DIR)/CPackConfig.cmake -B dist

test-package: package ## Use an installation and the unpacked package outside the checkout
	@tests/packaging/run.sh $(BUILD_DIR) dist/firmdb_*.deb

install: build ## Install under PREFIX (default /usr/local)
	@cmake --install $(BUILD_DIR) $(if $(PREFIX),--prefix $(PREFIX))

clean: ## Delete the build output
	rm -rf $(BUILD_DIR) dist

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-19s%s\n", $$1, $$2 }' Makefile
