# The storage layer on a real file system.
add_executable(disk_test data_directory_test.cc device_error_test.cc polled_write_test.cc)
target_link_libraries(disk_test canopy_storage canopy_io GTest::gmock GTest::gtest_main)
discover_tests(disk_test LABELS unit-storage)
