find_package(GTest REQUIRED)
include(GoogleTest)
include_directories(${CMAKE_CURRENT_SOURCE_DIR})

# CTest has no durations in a new build directory, and a slow test that starts late runs alone at
# the end. These take one to three minutes under a sanitizer (journal/ci-time.md).
set(slow_tests
    *FuzzTest.*
    *RandomSessionTest.*
    LogStoreCrashTest.*
    ModelKernelTest.*
    RandomSimulationTest.SeedYieldsIdenticalTrafficInAnotherProcess
    TraceCheckerTest.FindsOneLostFileAmongWritersUnderRenamedAncestor)
list(JOIN slow_tests ":" slow_test_filter)

# Registers each test of `program` with CTest. The remaining arguments are test properties.
function(discover_tests program)
  gtest_discover_tests(${program} DISCOVERY_MODE PRE_TEST TEST_FILTER ${slow_test_filter}
                       PROPERTIES COST 100 ${ARGN})
  gtest_discover_tests(${program} DISCOVERY_MODE PRE_TEST TEST_FILTER -${slow_test_filter}
                       PROPERTIES ${ARGN})
endfunction()

file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite ${suites})
  cmake_path(GET suite PARENT_PATH suite_directory)
  add_subdirectory(${suite_directory})
endforeach()
