# Entry points for Debian 12. PRESET is one of CMakePresets.json: release, asan or tsan.
PRESET ?= release
BUILD_DIRECTORY := build/$(PRESET)
# One job per core, and per JOB_MEMORY_MIB of available memory.
JOB_MEMORY_MIB ?= 1536
JOBS ?= $(shell awk -v cores=$$(nproc) '/^MemAvailable/ { jobs = int($$2 / 1024 / $(JOB_MEMORY_MIB)); \
	print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
# For example: make test CTEST_OPTIONS='-R Network'
CTEST_OPTIONS ?=
# For example: make test-nfs NFS_OPTIONS='--kernel 6.1 -k append'
NFS_OPTIONS ?=
# The index of one workload of check-promises, or * for all.
WORKLOAD ?= *

PACKAGES := ccache cmake etcd-server g++ libabsl-dev libasio-dev libbenchmark-dev \
	libcli11-dev libcpp-httplib-dev libfmt-dev libgmock-dev libgtest-dev libjemalloc-dev \
	libspdlog-dev libssl-dev libtomlplusplus-dev libxxhash-dev mold ninja-build \
	nlohmann-json3-dev pkgconf spin
# For `canopy mount`, and the programs that its tests run.
PACKAGES += acl attr fuse3 git libfuse3-dev nftables openssl rsync sqlite3
# For the Debian package, and the tests of deployment.
PACKAGES += dpkg-dev file iproute2 jq systemd
ifneq ($(PRESET),release)
# The sanitizers, and the symbolizer of their reports.
PACKAGES += clang libclang-rt-dev llvm
endif
# For the tests of the C API and the Python package.
PACKAGES += python3-pytest
# For metrics and the dashboard.
PACKAGES += libmicrohttpd-dev prometheus-cpp-dev python3-selenium
TEST_PACKAGES := chromium chromium-driver chromium-sandbox e2fsprogs prometheus tcpdump xfsprogs
NFS_TEST_PACKAGES := busybox-static cpio e2fsprogs kmod qemu-system-x86
LINT_PACKAGES := clang-format clang-tidy flake8 mypy shellcheck

CXX_FILES = $(shell find include src tests $(wildcard examples) -name '*.cc' -o -name '*.h')
PYTHON_FILES = $(shell find python scripts tests -name '*.py')
SHELL_FILES = .ci/run packaging/postinst packaging/prerm packaging/completion.bash \
	$(wildcard tests/*/*.sh scripts/*.sh spec/*.sh)

.PHONY: build build-all test test-nfs test-upgrade check-promises demo bench package lint format configure install-packages clean
.NOTPARALLEL:

build: configure
	ninja -C $(BUILD_DIRECTORY) -j $(JOBS) canopy

build-all: configure
	ninja -C $(BUILD_DIRECTORY) -j $(JOBS)

test: build-all
	@scripts/install-packages.sh $(TEST_PACKAGES)
	ctest --test-dir $(BUILD_DIRECTORY) -j $(JOBS) --output-on-failure --timeout 900 $(CTEST_OPTIONS)

test-nfs: configure
	@scripts/install-packages.sh $(NFS_TEST_PACKAGES)
	ninja -C $(BUILD_DIRECTORY) -j $(JOBS) mount_model_test canopy_clock_shim
	tests/nfs/run_nfs_tests.py $(BUILD_DIRECTORY) $(NFS_OPTIONS)

test-upgrade: build
	tests/upgrade/two_builds_test.sh $(BUILD_DIRECTORY)/bin/canopy build/next-release $(JOBS)

check-promises: build-all
	$(BUILD_DIRECTORY)/bin/cluster_test --gtest_also_run_disabled_tests \
		--gtest_filter='*PromiseCheck*/$(WORKLOAD)'
ifeq ($(WORKLOAD),*)
	$(BUILD_DIRECTORY)/bin/mount_model_test --seed $$(date +%s) --seconds 60
endif

demo: build
	scripts/demo.sh $(BUILD_DIRECTORY)/bin/canopy $(BUILD_DIRECTORY)

bench: build
	scripts/bench.sh

package: configure
	ninja -C $(BUILD_DIRECTORY) -j $(JOBS) canopy canopy_shared
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B build

lint: configure
	@scripts/install-packages.sh $(LINT_PACKAGES)
	@clang-format --dry-run --Werror $(CXX_FILES)
	shellcheck $(SHELL_FILES)
	flake8 $(PYTHON_FILES)
	mypy --strict --cache-dir build/mypy $(PYTHON_FILES)
	@echo $(filter %.cc,$(CXX_FILES)) | xargs -n 1 -P $(JOBS) \
		clang-tidy -p $(BUILD_DIRECTORY) --quiet \
		--extra-arg=-Wno-unknown-warning-option --extra-arg=-fno-caret-diagnostics

format:
	@scripts/install-packages.sh clang-format
	@clang-format -i $(CXX_FILES)

configure:
	@scripts/install-packages.sh $(PACKAGES)
	cmake --preset $(PRESET) --log-level=WARNING

install-packages:
	@scripts/install-packages.sh $(PACKAGES) $(TEST_PACKAGES) $(LINT_PACKAGES)

clean:
	rm -rf build
