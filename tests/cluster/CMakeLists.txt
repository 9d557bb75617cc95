# Tests against real processes. Every source file here is part of the program cluster_test.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(cluster_test ${sources})
add_dependencies(cluster_test canopy)
target_compile_definitions(cluster_test PRIVATE CANOPY_PROGRAM="$<TARGET_FILE:canopy>")
target_link_libraries(cluster_test canopy_cli GTest::gmock GTest::gtest_main)
discover_tests(cluster_test LABELS cluster PROCESSORS 2)
set_property(SOURCE http_endpoints_test.cc PROPERTY COMPILE_DEFINITIONS
             CANOPY_PROMETHEUS_DIRECTORY="${PROJECT_SOURCE_DIR}/deploy/prometheus")
set_property(SOURCE release_data_test.cc PROPERTY COMPILE_DEFINITIONS
             CANOPY_TEST_DATA_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/data")

add_library(canopy_clock_shim MODULE clock_shim/clock_shim.cc)
add_dependencies(cluster_test canopy_clock_shim)
set_property(SOURCE promise_check_test.cc trash_commands_test.cc PROPERTY COMPILE_DEFINITIONS
             CANOPY_CLOCK_SHIM="$<TARGET_FILE:canopy_clock_shim>")

add_library(canopy_write_shim MODULE write_shim/write_shim.cc)
target_compile_options(canopy_write_shim PRIVATE -fno-sanitize=all)  # fusermount3 loads it too.
add_dependencies(cluster_test canopy_write_shim)
set_property(SOURCE mount_contents_test.cc mount_lock_scope_test.cc mount_page_cache_test.cc
             mount_page_writeback_test.cc mount_stalled_write_test.cc mount_takeover_copy_test.cc
             mount_blocked_call_test.cc mount_close_sync_test.cc
             PROPERTY COMPILE_DEFINITIONS
             CANOPY_WRITE_SHIM="$<TARGET_FILE:canopy_write_shim>")

add_library(canopy_request_shim MODULE request_shim/request_shim.cc)
target_compile_options(canopy_request_shim PRIVATE -fno-sanitize=all)
add_dependencies(cluster_test canopy_request_shim)
set_property(SOURCE mount_mapped_read_test.cc mount_page_writeback_test.cc
             mount_request_order_test.cc mount_root_squash_test.cc mount_search_timeout_test.cc
             mount_blocked_call_test.cc
             APPEND PROPERTY COMPILE_DEFINITIONS
             CANOPY_REQUEST_SHIM="$<TARGET_FILE:canopy_request_shim>")
